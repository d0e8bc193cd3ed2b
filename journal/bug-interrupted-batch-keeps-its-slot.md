# A batch that a restart interrupted kept its slot

- **Found by** a model's trial with `own_batch_budget=2`, and reproduced in virtual time.
- **Symptom.** A gateway that restarted while its last permitted batch was uncertified refused all further uploads of that round. Workstations
  then need a standby or another validator, and those of a member without a standby lost the round.
- **Cause.** Validators cannot tell a lost certificate from a withheld one, so they keep the shard and the slot.
- **Fix.** Such a member's gateway tries one batch after a restart. Validators acknowledge an equal one again, and a different one if it has
  the parent of a pending batch, because the ledger accepts only one of the two.
- **Cost.** None in the bounds. Five budgets of deliveries still limit the disk, the members' pool limits the memory, and the ledger quota is the same.
- **Tests.** `gateway/lost_slot_test.go` and `custody.TestOnlyBatchesWithOneParentShareTheSlotOfAMember`.
