# Partly open: a batch that a restart interrupts keeps its slot

- **Found by** a model's trial with `own_batch_budget=2`, and reproduced in virtual time.
- **Symptom.** A gateway that restarted while its last permitted batch was uncertified refused all further uploads of that round. Workstations
  then need a standby or another validator, and those of a member without a standby lost the round.
- **Cause.** Validators cannot tell a lost certificate from a withheld one, so they keep the shard and the slot.
- **Fix.** Such a member's gateway tries one batch after a restart. If it equals the interrupted one, validators acknowledge it again.
- **Open.** A different batch is still refused, as when one of its workstations does not return. A spare slot at the validators was not tried,
  because it raises the bounds on disk and ledger quota for every faulty gateway.
- **Tests.** `TestRestartDuringTheLastBatchOfAMemberCostsNoCredit`. `TestChangedLastBatchOfARestartedMemberIsCredited` is an expected failure.
