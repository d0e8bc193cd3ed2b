# A small `max_batch_size` lost punctual updates on a slow link or in a failover

- **Found by** a model's trial of the gateway's fixes.
- **Symptom.** With a size of 1 at 8 Mbit/s, 6 to 8 of 12 updates were late. A remote gateway took 4 of 40.
- **Cause.** Each batch costs a whole dispersal. The size was [lifted](bug-batch-limit-lost-updates.md) only for the own hospital's last slot, never for lack of time.
- **Fix.** The size applies only while the unfinalized batches and one more cross the link before the cutoff, at its proven rate, and another slot is free.
- **Test.** `TestSmallBatchesOnASlowLinkLoseNoPunctualUpdate` and `TestSmallBatchesLoseNoUpdateAtARemoteGateway`. One case of a test of spare shards got its two
  batches after the cutoff from this bug. `TestSpareShardsAreNotHeldAfterTheCutoff` replaces it, with the same limits.
