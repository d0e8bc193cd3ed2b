# One unreadable model ended every scrub

- **Found by:** a model's trial with injected disk errors.
- **Symptom:** With EIO on one old model, no other damage was repaired, and each request for that model ended the
  validator.
- **Cause:** A read error of a blob was a failure of the store, which the scrub only logged.
- **Fix:** EIO on a blob is damage: after a second failed read the blob is deleted and refilled. EIO in the records
  during two consecutive passes moves them aside, like other corruption.
- **Test:** `TestUnreadableBlobIsDamageAndNotAFailure`, `TestOnlyARepeatedReadErrorInTheRecordsIsCorruption`.
