# Small batches used up a gateway's limit and lost punctual updates

- **Found by** a model's trial of a member with `max_batch_size=1` and `own_batch_budget=96`.
- **Symptom.** 62 or 63 of 75 workstations were credited, and the others ended as `late`. Any hospital with more workstations than
  `max_batch_size` times its batch limit lost the rest too.
- **Cause.** The gateway counted only the validators' slots, and not the smaller ledger quota of a member. It also spent its last
  slot on a batch of `max_batch_size`, however many updates were still to come.
- **Fix.** A gateway uses at most the slots whose certificates fit its quota: 64, or 16 for a light gateway. Its last batch ignores
  `max_batch_size`, and it reserves one slot for each 1,024 missing workstations. Validators accept any batch of up to 1,024, and
  grant enough slots for the hospital's quota. Refusing such settings was rejected, because existing ledgers would keep the loss.
- **Test.** `gateway.TestNoBatchSettingLosesAPunctualUpdate`.
- **Cost.** Validators no longer enforce `max_batch_size`. Earlier blocks stay valid, and execute as before.
