# A lost roster stalled a restored consortium, and nobody reported it

- **Found by:** a model's trial of the [report of lost rounds](bug-lost-rounds-not-reported.md).
- **Symptom:** All validators returned to backups from the check-in phase of the current round. They waited for a first
  check-in, the agents waited to upload, and `doctor` passed.
- **Cause:** A client compared the validators' log only with its opening, receipt and epoch, and never repeated a
  finalized check-in.
- **Fix:** The checkpoint of every verified entry counts, so an agent that has seen the roster writes `conflict.json`.
  One that still waits for the roster has no evidence; it repeats its check-in in each further attempt.
- **Limit:** If such a workstation missed the whole rest of the lost round, a quorum that has kept its share keys may release
  [the other of its two secrets](bug-restore-keeps-share-keys.md).
- **Test:** `TestClientReportsALostRoster`, `TestWaitForRosterRepeatsALostCheckIn`.
- **Cost:** One more request after a failed or stalled wait for the roster.
