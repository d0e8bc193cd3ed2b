# `status --wait` returned while whole segments were absent

- **Found by:** a model's trial of the [wait for the whole log](bug-caught-up-without-the-log.md).
- **Symptom:** After the restore of an incremental backup without a segment, the wait ended with 65,536 entries missing.
- **Cause:** The records listed the segment until the first scrub had finished.
- **Fix:** A validator turns each listed segment without a file into a gap as it starts.
- **Test:** `TestFirstStatusCountsAnAbsentSegment`.
