# Five suspected ways to exceed the close bound

**Found by** models' reviews of the [close bound](close-bound.md) and of [backoff](review-of-backoff-and-early-repair.md).

| Suspicion | Result | Test |
|---|---|---|
| Each faulty announcer costs 4 s after a lost answer | Gone since fetches use the transfer layer. With 5 announcers of 16 and a lost answer, the commit takes 2.6 s, and L is 7 s | `ledger.TestFaultyAnnouncersAndALostAnswerStayInsideTheOrderingBound` |
| A low estimate of the downlink stays low | Fixed in 0aad762 | `pacing.TestLowDownlinkEstimateRecoversWhileFewPeersSend` |
| Quotas given to single validators | **Open.** With 2 liars of 7 at 100 Mbit/s a commit takes 8 s, and L + Q is 6.9 s. Each holder must upload its payloads to all. A fair order [did not help](#a-fair-order-of-payloads). Nor did [statements of availability](#statements-of-availability) | `ledger.TestQuotasForSingleValidatorsStayInsideTheBoundOfAStep`, expected to fail |
| Backoff in a partition of under 5 s | [Fixed](bug-backoff-in-a-short-partition.md), also beside a faulty source that sends useless answers | `transfer.TestFetchResumesWithoutBackoffAfterAnUndetectedPartition` |
| Remote chains under a flood: 333 s for 261 | 333 s is the stated bound for that attack, by calculation. A source cannot tell a liar's 60 requests from a victim's. Priority for one head of each hospital was tried: the worst simulated adversary then takes 119 s, but it starts no chains at honest gateways. On paper a victim's other 40 heads would share the link with the flood, for no gain, so nothing changed | `custody.TestOnlyRepairsThatAnHonestValidatorCanNeedHavePriority` covers the limit. The attack was not simulated |

## A fair order of payloads

A leader proposed the payloads of the authors with the fewest ordered bytes first, in blocks of about 1 MiB. An honest payload then commits at once. But a notice waits for
all pending certificates, also those of liars, and they take longer. So this was reverted, and the test now also requires empty pools. The links have 100 Mbit/s, in virtual time, for one seed:

| Validators, and a liar's payload size | L + Q | Commit of 77 kB: present, fair | Empty pools: present, fair |
|---|---|---|---|
| 7, 32 KiB | 6.9 s | 3.2 s, 1.7 s | 9.1 s, 9.7 s |
| 7, 1 MiB | 6.9 s | 7.4 s, 0.5 s | 9.8 s, 10.6 s |
| 7, 4 MiB | 6.9 s | 4.1 s, 0.5 s | 10.9 s, 14.7 s |
| 13, 32 KiB | 11.3 s | 6.0 s, 6.0 s | 21 s, 22 s |
| 13, 1 MiB | 11.3 s | 8.1 s, 0.5 s | 45 s, 51 s |
| 13, 4 MiB | 11.3 s | 14.8 s, 0.5 s | 56 s, 47 s |

An honest burst of 62 payloads of 77 kB among 31 validators took 0.82 s in place of 0.56 s. The payloads of this test are arbitrary bytes. A notice waits only for valid
certificates, so the last column is an upper bound on its wait. The cause is that one holder uploads a payload to all, which no order changes. A fix must spread
that upload, or let a notice ignore what only one validator holds, which is what protects a censored hospital's credit.

## Statements of availability

A prototype let a validator propose, announce or wait for only 12 MiB / n of another author's payloads in a round. It held back further ones until q validators had announced that they hold them.
The holder of a quota then uploads nothing that the author has not spread itself. These are the same cases, with the prototype:

| Validators, and a liar's payload size | L + Q | Commit | Empty pools |
|---|---|---|---|
| 7, 32 KiB | 6.9 s | 3.2 s | 5.4 s |
| 7, 1 MiB | 6.9 s | 1.5 s | Not within 2 minutes |
| 7, 4 MiB | 6.9 s | 0.08 s | 0.08 s |
| 13, 32 KiB | 11.3 s | 6.0 s | 10.6 s |
| 13, 1 MiB or 4 MiB | 11.3 s | 0.08 s | 0.08 s |

Five of the six are inside the bound, so this is the direction of a fix. It was not kept, for three reasons:

- **The second row is a stall,** which is worse than the delay. It was not traced. Validators spend their allowances on different payloads, so one can wait for what the leader holds back.
- **It slows rounds without a fault,** by reasoning. The allowance is 200 KiB among 60 validators, which a large hospital's certificates exceed. Each then waits at least 200 ms for the announcements.
- **A notice would not wait for a certificate that is held back,** which is what protects a censored hospital's credit.
