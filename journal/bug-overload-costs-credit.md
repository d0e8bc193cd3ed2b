# Overload cost punctual workstations their credit

**Found by** a model's runs of 60 validators with two mask layers on too few cores.

- **How it showed.** Rounds aborted, with many refusals "no countersignature arrived".
- **Cause.** The refused updates were complete at their gateway. It deleted an update whose countersignature took 3 s, or after the deadline as
  little as 250 ms more than the fastest. The workstation uploaded again, which added load or was late, and its colleagues computed their
  evidence again. The grace period also ran while every validator was still summing or verifying punctual batches.
- **Fix.** The gateway keeps the update of a slow workstation of its own hospital, and puts it in a later batch once it answers. A draft expires only
  if somebody waits for it, and later if those who wait are slow themselves. A validator pauses the grace period of the uploads while a shard takes
  it over 1 s, and in the second half while its own hospital computes and more than n−q other validators announce work.
- **Rejected.** Longer fixed timeouts would cover fewer than 16 faulty colleagues. Waiting for any gateway that announces work would let one liar hold each round.
  Without the condition on other validators, one slow hospital would hold the phase open beside withheld notices.
  Announcing a silent workstation as work without a limit stalled `TestInvestigatedRoundsEndDespiteStallsAndRestarts`.
- **Tests.** `gateway/overload_test.go`. `TestCountersignatureTimeoutGrowsWithTheModel` required the refusal, and now counts the drafts at the same timeouts.
- **Cost.** Under overload the uploads end up to ten `grace_period` later. A workstation that hangs after its upload, with its connection open,
  can hold the grace period open, and its update's memory or spool file stays in use until the phase ends.

One run each of 10 validators and 300 workstations on one core of a shared machine, with 20,000 parameters, two layers and a deadline of 12 s:

| Build | Published rounds of 3 | Credits of 860 | Refusals for a countersignature | Core-seconds a round | Longest ingest |
|---|---|---|---|---|---|
| Before | 0 | 267 | 453 | 19 to 28 | 22 s |
| After | 3 | 860 | 0 | 24 to 45 | 45 s |

**Open.** If at most n−q hospitals are overloaded, the others cannot tell them from liars, and close after the grace period
(`TestOnlyOverloadedHospitalIsCreditedAfterTheGracePeriod`, an expected failure). A standby or a member signs no notice, so the same holds for it.
A workstation whose gateway is slow still asks others, which refused 137 requests as late in the second run, before any upload. After f+1 such refusals
it waits one more grace period, not the pauses.
