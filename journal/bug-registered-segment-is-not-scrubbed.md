# After a loss of the records, a damaged segment stayed until the next scrub

- **Found by:** a model's trial with damaged files.
- **Symptom:** The validator held a damaged segment for up to `scrub_interval`.
- **Cause:** Existing segments join the log by their indexes alone, after the first scrub has ended.
- **Fix:** Between scrubs, each segment that joins the log is read once.
- **Test:** `TestDamagedSegmentIsRepairedAfterTheRecordsAreLost`.
