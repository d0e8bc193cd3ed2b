# Validators that missed a lost close released a workstation's other secret (partly fixed)

- **Found by:** a model's trial of the [record of releases](bug-emptied-quorum-keeps-share-keys.md) on real processes.
- **Symptom:** Two of six validators stopped during the uploads. The other four published the round, lost their data and restored. The ledger resumed from
  the two survivors' log and published the round again with one credit less. The difference of the two models was that workstation's update.
- **Cause:** The record protects only the validator that wrote it. The restored ones released nothing, but ordered a second close, and n−q survivors can be k.
- **Fix:** A validator whose record names the current round orders a failure notice during the uploads, and sends its dropout notice only after that.
  f+1 such notices abort the round. One that deletes its secrets after a loss records the current round, so this also holds without a record, after
  another restart, and if the ledger resumes before the roster.
- **Argument:** The first close took a quorum, which has since lost its data. A second takes q dropout notices, of which 2q−n ≥ f+1 are from that quorum.
  Each follows its author's failure notice on the ledger, so the abort comes first, in any order of starts. Within the fault limit, an honest validator that
  keeps its data sends no such notice, so there are at most f, and they change nothing.
- **Test:** `node.TestSurvivorsReleaseNoShareOfARoundThatAQuorumHasLost`, `TestFailureNoticesOfFaultyValidatorsDoNotAbortTheUploads`,
  `TestRestoredValidatorWithoutARecordHelpsToCloseItsFirstRound`.
- **Cost:** A new rule of protocol 4, without a new message. A round also aborts, keeping its credits, if more than f validators lose their records in it.
- **Open:** The argument needs f+1 notices from after the loss. Dropout notices that the survivors held before it, or those of faulty validators, can close
  the round first (`node.TestEarlierDropoutNoticesDoNotCloseALostRound`, expected to fail). The failure notices leave as soon as a validator has caught up,
  which only shortens that race.
- **Follow-up:** The argument also needs the notices of [validators that had not released yet](bug-partial-release-is-closed-again.md).
- **Rejected:** Not counting such a validator's dropout notice stalls a round with one new machine and one dead validator. A release only after q
  validators have signed the credited set would close the gap, but adds a message delay to every round.
