# A validator downloaded a missing model three times at once

- **Found by:** `simulation.TestStandbyRepeatsNoLateBatchOnASlowLink`, when an unrelated change shifted its schedule.
- **Symptom:** A validator on a slow link lacked retained models for over a minute after the last round.
- **Cause:** The list of artifacts names a model as current, as published and as retained. Each occurrence became a download from another peer.
- **Fix:** Each digest is one item of the fetcher.
- **Test:** `catchup.TestEachMissingArtifactIsRequestedOnce`.
- **Cost:** A silent first source now costs its timeout, as for any other artifact.
- **Limit:** With seeds 0 to 59, that test's schedule with uploads of 3 s failed 12 times before the fix. The 3 failures after it had [another cause](bug-idle-standby-duplicates-the-model-download.md).
