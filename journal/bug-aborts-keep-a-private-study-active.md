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

**Uploads without a credit** need [the agents' reports](bug-ledger-missed-the-agents-budgets.md).
A model's trial found that the upgrade's own abort was not counted, which it now is (`round.TestUpgradeChargesTheUploadsOfTheRoundThatItAborts`).

## An abort after an upload ends a query with noise

A second reading of the argument below found one case that it does not cover: a round that aborts before any upload has cost nothing. That query now runs again
(`round.TestAbortEndsAQueryWithNoiseOnlyIfAWorkstationHasPaid`). It ends at a credited upload, or once a workstation reports an uncredited one.
A model's trial found that the repetition had the extra noise that follows an abort, and that a charge whose write had failed was reported as an upload. Both are fixed (also `workstation.TestChargeThatIsNotSavedCostsNoBudget`).

Otherwise no second attempt fits three promises together: the stated epsilon even if a quorum returns to backups, the documented noise, and a release despite dropouts.

1. After a release, a quorum can return to copies from before the close, and certify an abort of the same round. An agent that was cut off sees the same messages as after a true abort.
   Whatever it sends in a second attempt, there is therefore a history in which both attempts are released.
2. Each release has the documented noise, which costs the whole `max_rho`. Let c be the correlation of a workstation's noise in its two uploads.
3. If c < 1, the mean of two releases with the same survivors has (1 + c)/2 of the variance, and costs 2/(1 + c) times `max_rho`.
4. If c = 1, take releases whose survivors differ by one workstation, which a release despite dropouts allows. Their difference is its update with only its own share of the noise.

Giving up one promise is possible: a reserve for a second attempt makes each answer's noise 1.41 times the documented one.
So the query ends, and says why. It takes its roster only [once its agents are running](bug-query-omits-or-awaits-a-hospital.md), which leaves a failure between check-in and upload.

**Tests.** `round.TestStudyPausesOnceTooFewWorkstationsCanPay`, `round.TestAbortsPauseNoStudyThatCanStillRelease`, `round.TestRoundsWithMoreNoiseAllowForDropoutsBesideAnAbsentHospital`.
`agent.TestTrainingPausesOnceAnAbortedRoundHasSpentTheAgentsBudgets` replaces a test that asserted the endless aborts.
