# Each enrollment at a member read the whole log

- **Found by** a model's trial of the search for replaced keys, before a release.
- **Symptom.** On an upgraded ledger with 40,000 entries, each `hospital enroll` read 7 MB, and attempts after a timeout made no progress.
- **Cause.** The saved search was discarded unless the status had a larger log size, and a light gateway's status has none.
- **Fix.** At a light gateway the size comes from a relayed checkpoint.
- **Test.** `operator.TestMemberContinuesItsKeySearch`.
