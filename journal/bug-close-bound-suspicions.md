# Five suspected ways to exceed the close bound

**Found by** models' reviews of the [close bound](close-bound.md) and of [backoff](review-of-backoff-and-early-repair.md).

| Suspicion | Result | Test |
|---|---|---|
| Each faulty announcer costs 4 s after a lost answer | Gone since fetches use the transfer layer. With 5 announcers of 16 and a lost answer, the commit takes 2.6 s, and L is 7 s | `ledger.TestFaultyAnnouncersAndALostAnswerStayInsideTheOrderingBound` |
| A low estimate of the downlink stays low | Fixed in 0aad762 | `pacing.TestLowDownlinkEstimateRecoversWhileFewPeersSend` |
| Quotas given to single validators | **Open.** With 2 liars of 7 at 100 Mbit/s a commit takes 8 s, and L + Q is 6.9 s. Each holder must upload its payloads to all. Proofs of availability would end that, and were not attempted | `ledger.TestQuotasForSingleValidatorsStayInsideTheBoundOfAStep`, expected to fail |
| Backoff in a partition of under 5 s | [Fixed](bug-backoff-in-a-short-partition.md), unless a faulty source also sends useless answers | `transfer.TestFetchResumesWithoutBackoffAfterAnUndetectedPartition` |
| Remote chains under a flood: 333 s for 261 | 333 s is the stated bound for that attack, by calculation. A source cannot tell a liar's 60 requests from a victim's. Priority for one head of each hospital was tried: the worst simulated adversary then takes 119 s, but it starts no chains at honest gateways. On paper a victim's other 40 heads would share the link with the flood, for no gain, so nothing changed | `custody.TestOnlyRepairsThatAnHonestValidatorCanNeedHavePriority` covers the limit. The attack was not simulated |
