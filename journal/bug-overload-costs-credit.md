# Overload cost punctual workstations their credit

**Found by** a model's runs of 60 validators with two mask layers on too few cores.

- **How it showed.** Rounds aborted, with many refusals "no countersignature arrived".
- **Cause.** The refused updates were complete at their gateway. It deleted an update whose countersignature took 3 s, or after the deadline as
  little as 250 ms more than the fastest. The workstation uploaded again, which added load or was late, and its colleagues computed their
  evidence again. The grace period also ran while every validator was still summing or verifying punctual batches.
- **Fix.** The gateway keeps the update of a slow workstation of its own hospital, and puts it in a later batch once it answers. A draft expires only
  if somebody waits for it, and later if those who wait are slow themselves. A validator pauses the grace period of the uploads while a shard takes
  it over 1 s, and in the second half while its own hospital computes and more than n−q other validators announce work.
  It then adds three times that pause for slower hospitals. A workstation no longer leaves its gateway for a late receipt once the phase has ended: in one run that
  had caused 344 requests that could only be refused, and f+1 refusals cancel the punctual upload.
- **Rejected.** Longer fixed timeouts would cover fewer than 16 faulty colleagues. Waiting for any gateway that announces work would let one liar hold each round.
  Without the condition on other validators, one slow hospital would hold the phase open beside withheld notices.
  Announcing a silent workstation as work without a limit stalled `TestInvestigatedRoundsEndDespiteStallsAndRestarts`.
- **Regressions.** A model's trial with paused workstations found two. One long pause lifted a draft's timeout beyond the phase, so a hung colleague cost a credit.
  Such pauses at most hospitals also held idle validators for eleven grace periods. Now only slow answers after the deadline indicate an overload, and a wrong answer is none.
- **Tests.** `gateway/overload_test.go` and `workstation/slow_gateway_test.go`. `TestCountersignatureTimeoutGrowsWithTheModel` required the refusal, and now counts the drafts at the same timeouts.
- **Cost.** Under overload the uploads end up to ten `grace_period` later. A workstation that hangs after its upload, with its connection open,
  can hold the grace period open, and its update's memory or spool file stays in use until the phase ends.
  A gateway that sends heartbeats and never answers holds its own last-minute uploads for as long, which can cost them the next check-in.

One run each of 10 validators and 300 workstations on one core of a shared machine, with 20,000 parameters, two layers and a deadline of 12 s:

| Build | Published rounds of 3 | Credits of 860 | Refusals for a countersignature | Core-seconds a round | Longest ingest |
|---|---|---|---|---|---|
| Before | 0 | 267 | 453 | 19 to 28 | 22 s |
| First form of the fix, with more foreign load | 3 | 860 | 0 | 24 to 45 | 45 s |
| After | 3 | 860 | 1 | 19 to 24 | 21 s |

**Open.** If at most n−q hospitals are overloaded, the others cannot tell them from liars, and close after the grace period
(`TestOnlyOverloadedHospitalIsCreditedAfterTheGracePeriod`, an expected failure). A standby or a member signs no notice, so the same holds for it.
No rule fixes that. All that such a hospital sends before its batch, a liar can send without end, so a wait of T for the one is a wait of T for
the other in every round, and an overload of more than T still loses. `grace_period` is that T. A signed upload is no proof of progress either, because the liar's workstations sign too.
One attempt waited ten more grace periods for a busy gateway while all validators were connected. A liar then held the round as long, which failed
`TestRestartsMoveNeitherTheDeadlineNorTheGracePeriod` and three more tests of `deadline`. It would add 100 s to the longest round, which takes 556 s of its 600.

Gaps of over 500 ms between a validator's updates pause its grace period without a limit (`deadline.TestGracePeriodResumesWhenStarvedValidatorsRecover`).
That stays: it takes more than n−q starved or faulty validators, it ends with the load, and a limit would drop punctual updates.

Three runs on a core that other work also saturated stalled or lost credits: two with 16 validators and 400 workstations, on earlier forms of the fix, and one of the size above.
Even status requests timed out there. A workstation leaves a gateway whose heartbeats stop, and after a lost credit it still asks f+1 validators to confirm that.
