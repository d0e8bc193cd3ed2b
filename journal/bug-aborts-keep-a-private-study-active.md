# After an aborted round, a study with noise never ended

**Found by** a model's trial of rounds under faults. The manual had stated it as a limit.

**Symptom.** Two of four trainers failed once after their check-ins. The study stayed `active` with 2 of 3 releases, and aborted a round every 5 s.
A model's review also found that the 16 rounds with more noise aborted again if one of 7 hospitals was offline.

**Cause.** An agent pays for each upload, and the ledger only for releases. The rounds with more noise subtracted 2f from the eligible hospitals, not from those on the roster.

**Fix.** The ledger follows the agents' rule for each credited workstation. It pauses the study as `out_of_budget`, with the reason, once those that can pay are too few for a round.
A proposal of more `rounds` divides what the workstation with the least has left. The rounds with more noise count the roster's hospitals.

| Rejected on paper | Reason |
|---|---|
| Charge the ledger for each aborted round | A trainer that crashes after its check-in would spend the study's budget without any upload |
| Refund an upload after a certified abort | See below |

**Cost.** One number in the snapshot for each workstation that has paid for an abort, until its study ends. More noise in those 16 rounds while hospitals are absent.

**Still open.** An upload that is masked but not credited costs its agent a round too. The ledger sees the same as after a failed trainer, which costs nothing, and an exhausted agent
is silent like one that is off. Only a new, signed report of the agents could tell these apart. Aborts before the upgrade are not counted either.
A model's trial found that the upgrade's own abort was not, which it now is (`round.TestUpgradeChargesTheUploadsOfTheRoundThatItAborts`).

## An abort still ends a query with noise

Its budget pays for one upload. A second attempt needs a refund or a reserve, and neither is possible within the promises:

- After a release, a quorum can return to copies from before the close, and certify an abort of the same round. An agent that was cut off sees the same messages as after a true abort.
  If it uploads again, two releases have had one charge, which the guarantees exclude unless its own disk is restored too.
- Sending the same noisy update again does not help. Two releases with different survivors differ by a few workstations' updates, with only their shares of the noise.
- A reserve for a second attempt makes each answer's noise 1.41 times the documented one.

So the query ends, and now says why. It takes its roster only [once its agents are running](bug-query-omits-or-awaits-a-hospital.md), which leaves a failure between check-in and upload.

**Tests.** `round.TestStudyPausesOnceTooFewWorkstationsCanPay`, `round.TestAbortsPauseNoStudyThatCanStillRelease`, `round.TestRoundsWithMoreNoiseAllowForDropoutsBesideAnAbsentHospital`.
`agent.TestTrainingPausesOnceAnAbortedRoundHasSpentTheAgentsBudgets` replaces a test that asserted the endless aborts. `round.TestUncreditedUploadsPauseAStudy` expects the open case.
