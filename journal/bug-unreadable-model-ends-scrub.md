# One unreadable model ended every scrub

- **Found by:** a model's trial with injected disk errors.
- **Symptom:** With EIO on one old model, no other damage was repaired, and each request for that model ended the
  validator.
- **Cause:** A read error of a blob was a failure of the store, which the scrub only logged.
- **Fix:** EIO on a blob is damage: after a second failed read the blob is deleted and refilled. EIO in the same file
  of the records in two passes a minute apart moves them aside, like other corruption. A first fix counted any EIO in two
  passes without a delay, and a model's trial showed that a failed mount of `segments/` then discarded intact records.
- **Test:** `TestUnreadableBlobIsDamageAndNotAFailure`, `TestOnlyARepeatedReadErrorInTheRecordsIsCorruption`.
