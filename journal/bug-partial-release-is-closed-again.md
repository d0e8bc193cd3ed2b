# A lost round closed again if only part of the quorum had released shares

- **Found by:** a model's trial of the [abort of a lost close](bug-survivors-release-the-other-secret.md) on real processes.
- **Symptom:** Two of six validators stopped during the uploads. The other four closed the round, and lost their data when two had released shares. One of those
  stayed down. The round closed again with a credited workstation as a dropout, and was published.
- **Cause:** Only a release left a record, so the other two sent no failure notice. For the same reason they kept their share keys, and a ledger that
  resumed a round earlier admitted a lost check-in again (found while fixing, in a test).
- **Fix:** A validator that catches up during the uploads after a loss of data orders a failure notice, whatever its record says, and also after another restart.
  Each validator also records a certified roster in `last-release.json`, before its dropout notice, and deletes its secrets if the ledger resumes before that roster.
- **Argument:** If the ledger has the roster, q dropout notices include f+1 from validators of the quorum that lost its data, each after a failure notice.
  Otherwise the q authors of the first close's dropout notices delete their keys, and too few remain to certify a lost check-in. If it resumes in that round's check-in, they also abort it.
- **Test:** `node.TestPartiallyReleasedRoundIsNotClosedAgain`, `TestCheckInOfAPartiallyReleasedRoundIsRefused`, `TestRestartsAndOneWipeDuringTheUploadsAbortNothing`,
  `TestDropoutNoticeWaitsForTheRosterRecord`.
- **Cost:** A second synced replacement of the file in each round, at the start of the uploads. A round aborts, keeping its credits, if more than f validators
  rejoin after a loss of data during its uploads, even if it had never closed. Workstations that have yet to upload then earn nothing. No message or execution rule changes.
- **Open:** A validator cannot tell an unmarked copy of its data from that round's uploads from a plain restart, so only its record shows the loss. A release
  [takes q records](bug-survivors-release-the-other-secret.md#a-second-close-that-comes-first), so this needs records that return to an earlier state too
  (`node.TestPartiallyReleasedRoundIsNotClosedAgainFromCopies`, expected to fail).
- **Rejected:** A record at the dropout notice alone misses a validator that voted for the close without sending one.
