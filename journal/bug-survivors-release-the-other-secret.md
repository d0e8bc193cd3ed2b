# Validators that missed a lost close released a workstation's other secret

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
- **Follow-up:** The argument also needs the notices of [validators that had not released yet](bug-partial-release-is-closed-again.md).
- **Rejected:** Not counting such a validator's dropout notice stalls a round with one new machine and one dead validator.

## A second close that comes first

The argument needs f+1 notices from after the loss. Dropout notices that the survivors held before it, or those of faulty validators, could close the round first,
and the survivors then released their shares.

- **Fix:** Each validator syncs the digest of the roster and the credited set in `last-release.json`, and then states it in a heartbeat. Its shares leave once
  q validators have stated that digest, q−f of them without a loss of data in the round. One that has recorded another digest states none. Either obstacle is
  evidence of a loss, so the round fails after the recovery timeout. No execution rule changes.
- **Safety:** The rule only withholds shares. A release took q statements of the first digest. The q−f unmarked statements of a second are more than n−q,
  so one is from a validator of the first quorum, which either has its record or marks its statement. If all records are current, the two quorums also share
  an honest validator, which states only one digest, so faulty validators and copies of data directories change nothing.
- **Liveness:** A result takes the votes of q validators that have executed the close, and each states it, also after a restart. At most f mark their statements.
  Requiring q unmarked ones would cover lost records beside faulty validators too, but fail a round with one new machine and one dead validator.
- **Test:** `node.TestSurvivorsReleaseNoShareUnderASecondClosure` and `TestSharesWaitForAQuorumOfClosureRecords`, each with a mutation.
- **Cost:** One message delay, and one heartbeat to each validator in each round. The shares are now collected during the sync, and not after it.
  The table has the median close of 10 rounds, in three alternating runs of 7 validators with 140 workstations and 100,000 parameters, on 8 cores of a loaded machine.
- **Rejected:** Restored validators could refuse to vote for a second close, without that delay. But they vote before they have executed, and so do not know which block closes.
  Waiting only after a restart or a detected outage would make privacy depend on timing.

| Round trip | Before, ms | After, ms |
|---|---|---|
| Loopback | 39, 58, 41 | 36, 70, 55 |
| 40 ms | 366, 377, 375 | 389, 380, 382 |
