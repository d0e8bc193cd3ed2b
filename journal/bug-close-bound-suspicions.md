# Five suspected ways to exceed the close bound

**Found by** models' reviews of the [close bound](close-bound.md) and of [backoff](review-of-backoff-and-early-repair.md).

| Suspicion | Result | Test |
|---|---|---|
| Each faulty announcer costs 4 s after a lost answer | Gone since fetches use the transfer layer. With 5 announcers of 16 and a lost answer, the commit takes 2.6 s, and L is 7 s | `ledger.TestFaultyAnnouncersAndALostAnswerStayInsideTheOrderingBound` |
| A low estimate of the downlink stays low | Fixed in 0aad762 | `pacing.TestLowDownlinkEstimateRecoversWhileFewPeersSend` |
| Quotas given to single validators | **Open.** With 2 liars of 7 at 100 Mbit/s a commit takes 8 s, and L + Q is 6.9 s. Each holder must upload its payloads to all. Proofs of availability would end that, and were not attempted | `ledger.TestQuotasForSingleValidatorsStayInsideTheBoundOfAStep`, expected to fail |
| Backoff in a partition of under 5 s | **Open.** A request is repeated up to 4 s after it, and R allows 2 s. Two repetitions without doubling fixed that, but a slow link then got 107 shards for 30, above the limit of 90, so the change was undone | `transfer.TestFetchResumesWithoutBackoffAfterAnUndetectedPartition`, expected to fail |
| Remote chains under a flood: 333 s for 261 | Calculated only, and stated in `docs/guarantees.md`. Neither reproduced nor changed. With either figure the round takes two periods | None |
