# A failed start forgot that the disk was rolled back

- **Found by:** a model's reading of the recovery from lost data.
- **Symptom:** In a test, only the first opening of a rolled-back store reported it. After a failed start, the validator
  would count as one that has kept its data.
- **Cause:** Opening the store lowered `BATCH_COUNT`, the only evidence, before the validator had recorded the loss.
- **Fix:** The file stays unchanged until then.
- **Test:** `TestRollbackIsReportedUntilTheBatchCountIsSaved`.
