# `status --wait-rounds` returned for a validator without a share key

- **Found by** a model's review of the documented replacement of disks.
- **Symptom.** A restored validator could not write its key directory, and so held no shares in any round. `--wait-rounds 1` still succeeded, which tells the next hospital to replace its disk.
- **Cause.** The wait assumed that the new share key is announced within one round.
- **Fix.** The status has `share_key_missing`, and the wait counts only rounds with the key.
- **Test.** `operator.TestWaitCountsOnlyRoundsWithAShareKey`.
- **Cost.** One more field in the status of protocol 4. The wait takes one more round if the announcement misses the end of a round.
