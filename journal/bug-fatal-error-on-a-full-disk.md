# A start on a nearly full disk ended with a fatal error of the runtime

- **Found by** a model's trial of the procedure for a full disk.
- **Symptom.** With about 72 KiB free, the validator exited with `unlock of unlocked mutex`, and not with `storage failure`. Nothing was lost.
- **Cause.** The opening flushes the records. If the rotation of the write-ahead log fails, Pebble panics with its mutex released, and `Flush` unlocks it again.
- **Fix.** During that flush a failed write of a log is recorded as a storage failure, and does not return to Pebble.
- **Test.** `store.TestFullDiskAtEachLogOperationOfAnOpeningIsFailure`, which crashed before.
