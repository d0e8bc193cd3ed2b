# An absent record of releases counted as no release

- **Found by:** a model's trial of the [record of releases](bug-emptied-quorum-keeps-share-keys.md) on real processes.
- **Symptom:** With full validator directories, each validator deleted `last-release.json` and released its shares. All then returned to copies of their
  data directories, and released the other secret of a dropout. Deleting the file by hand did the same.
- **Cause:** A missing record counted as a lost round only with data that was marked as restored. A copy has no mark.
- **Fix:** The data directory notes at a start that the record exists. From then on, a missing or damaged one counts as a release in any round.
  If the file cannot be replaced, it is overwritten in place, which needs no free space on most file systems.
- **Test:** `node.TestCopiedQuorumWithoutReleaseRecordsRefusesALostCheckIn`, `trustfile.TestReleaseIsSavedWithoutCreatingAFile`.
- **Cost:** A validator that starts with its data but without that file replaces its share key, and holds no shares for one round.
- **Limit:** Data that has never started beside a record, as that of an earlier release, still counts as having released nothing in its current round.
  Otherwise the upgrade would delete the keys of all validators at once.
