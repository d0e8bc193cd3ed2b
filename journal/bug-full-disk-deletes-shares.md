# A failed write of the release record cost the shares and shards

- **Found by:** a model's review of the [record of releases](bug-absent-release-record.md), confirmed on real processes.
- **Symptom:** Four validators could neither replace nor overwrite `last-release.json`, as on a full copy-on-write disk. After space was freed and they had restarted,
  they deleted their share keys, shares and shards. The round aborted, so three credited updates were never summed. Their credits stood.
- **Cause:** A validator deleted a record that it could not replace, and continued. The next start took the missing record for a loss of data.
- **Fix:** It exits with `storage failure` before its dropout notice or release, so the old record stays true. The same trial then published all four updates.
  Only a validator that has no usable record continues.
- **Cost:** A full validator directory on such a disk stops the validator, even if its data directory is on another.
- **Tests:** `node.TestFailedWriteOfTheReleaseRecordCostsNoCreditedUpdate`, `TestNoShareIsReleasedWhileTheReleaseRecordIsOutdated`.
  The two tests of quorums without release records now delete the record themselves.
