# Retained models used up the descriptors

- **Found by:** a model's trial with `retained_rounds` 4096 and a low limit on open files.
- **Symptom:** The validator exited during a scrub, could not start, and could not be backed up.
- **Cause:** A view of the store kept every blob open.
- **Fix:** A view opens a blob only to read it, and one that was deleted meanwhile is not damaged. A backup keeps open
  those that the validator deletes next, up to a quarter of its limit, and fails if it still loses one. Hard links were
  rejected, because a backup must not write to the data directory.
- **Test:** `TestMoreBlobsThanDescriptors`.
