# `doctor` did not explain a round that waits for lost shares

- **Found by:** a model's trial of backup and restore.
- **Symptom:** After a quorum had restored backups from within a round, nothing happened until the recovery timeout, and
  `doctor` passed.
- **Cause:** No status had a validator's evidence that shares or shards are lost.
- **Fix:** The status has `round_fails_at`. `doctor` warns, with the remaining time, if every quorum includes a validator
  that states it. The wait stays, because a validator with the data may return.
- **Test:** `TestRoundThatWaitsForLostShardsIsReported`.
