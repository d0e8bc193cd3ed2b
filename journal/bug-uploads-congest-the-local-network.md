# Uploads congest the hospital's local network

- **Found by** `ten-times` on f877d766, with each hospital's 400 workstations on a second machine.
- **Symptom.** Round 1's uploads took 111 s. Six sampled workstation machines sent 15 to 17 GB each, for 7.6 GB of updates. In the ends of the logs, 543 uploads
  to the own gateway ended in silence, and 926 with an EOF, nearly all 30 s or more after the roster, which is the gateway's timeout for a stalled upload.
- **Cause.** An own upload counted toward `maxOwnUploadCount` for only 1 s, so that slow links block nobody. On a shared link all 380 therefore ran at once.
  With large packets, their minimum congestion windows exceed the link's queue, and some connections back off for tens of seconds. Their heartbeats stop too.
  And after three quarters of the phase, each unfinished upload started again at another hospital, over the same link.
- **Tests.** `TestGatewayLimitsOwnUploadsThatShareASaturatedLink`, `TestCongestedLinkGetsNoFurtherUploadAndRestartsTheStalledOnes`,
  `TestUploadLimitUsesSlowLinksAndSparesAFullOne` and `TestUploadStaysInTheQueueOfAnOwnGatewayWhileThatAdvances`.

Plain TCP (BBR) reproduces it without the product: 380 transfers of 5 MiB with heartbeats every 0.5 s, through a router's `tbf` queue of 1 Gbit/s and 4 MB,
in network namespaces on one machine with a load average of 220 to 500. The link needs 16 s. Each figure is one run.

| MTU | Transfers at once | Total time, s | Senders without a heartbeat for 3 s |
|---|---|---|---|
| 60,000, the default of the test machines | 380 | 32, 57, over 58 | 207, 192, not counted |
| 60,000 | 64 | 21, 19 | 0, 0 |
| 60,000 | 16 | 17 | 0 |
| 9,000 | 380 | 46, 27 | 79, 115 |
| 9,000 | 64 | 17 | 0 |
| 9,000 | 16 | 17 | 0 |
| 1,500 | 380 | 19, 19, 18 | 0, 1, 0 |
| 1,500 | 64 | 19 | 0 |

A fixed limit of 64 is no fix: 400 workstations with 10 Mbit/s each would need 112 s instead of 16 s.

## The first fix

| Part | Rule |
|---|---|
| Limit | Twice the total rate over the *reference*, which is an upload's rate while at most 64 run. So it doubles on separate links, and stays at 128 on a shared one. An upload below an eighth of the reference takes no slot |
| Congestion | Whenever an eighth of the uploads have stalled for 1 s, the reference is a twelfth of the total rate, so about 24 run. Uploads of 24 workstations always may |
| Backoff | Once 64 have run together, the gateway closes the connection of an upload that has stalled for 4 s, or that trickles and would miss the last batch. It awaits the repetition until `grace_period` after the last byte |
| Failover | A heartbeat states that the gateway has read any upload. Until the phase ends, that keeps an incomplete upload at an own gateway |

The last rule gives a faulty own gateway little: it could already accept the upload late, and state a receipt time beyond the phase.

## Runs

Real processes in three namespaces: `fedledger-bench hospital --external-validator` with 400 workstations, a router with the same `tbf` queue, and four validators.
The 383 updates of 10 MB need 30.7 s on the link, and the deadline is 25 s. All runs shared their 8 cores, at load averages of 25 to 160. A retry is a line of the workstations' log.

| Step, at MTU 60,000 | `ingest_s` | Retries | Credits lost |
|---|---|---|---|
| 7310012c, three runs | 38.8, 38.7, 35.4 | 369 to 446 | In one run |
| A limit of 64 to 96, in which an upload that has stalled for 3 s takes no slot | 34.9 | 67 | 18 |
| Stalled ones keep their slots and lower the minimum, and failover follows any progress | 32.5 | 1 | 1 |
| The reference is raised at the congestion | 32.1 | 1 | 1 |
| Closing the connections in backoff, three runs | 31.6, 31.9, 32.5 | 5 to 16 | None |
| **With the final rule for growth, three runs** | **32.5, 32.1, 33.1** | 5 to 9 | None |
| And with at least 24 workstations, two runs | 32.8, 34.2 | 9, 10 | None |

| Other links | 7310012c | Now |
|---|---|---|
| MTU 9,000, one run before the rule for slow uploads | 40.5 s, 2,471 retries, credits lost | 31.8 s, no retry |
| MTU 1,500, likewise | 44.5 s, 4,209 retries, over 100 credits lost | 33.2 s, no retry |
| 2 Mbit/s for each connection and updates of 4 MB, which need 17 s | 24.3, 25.5, 25.6, 25.4 s, with about 180 second uploads | **28.2, 27.1, 28.1 s**, no retry |

On one machine without a link, `large-hospital` without dropouts took 6.5, 6.8 and 7.3 s before, and 7.7, 9.0 and 7.0 s at f82fbae3, so it may pay up to 2 s.
Separate slow links pay 2 to 3 s for the first samples. In the test's model, 400 slow links that need twice the shared one take 45 s instead of 34, because the last upload starts late.

## Wrong guesses

- **That 64 uploads are harmless.** That queue holds 66 packets, and only about 35 connections advanced. Replacing the stalled ones raised the count to 187.
- **That a full link means that all finish.** With 16 to 24 uploads, one connection of the first wave still stalled for 30 s, and lost its credit.
- **That an upload's rate shows competition.** The first rule grew only while the mean rate stayed within a sixth of its best. Real TCP is noisier, and the slow links took 41 s.
- **That an MTU of 1,500 avoids the fault.** There the failover at three quarters of the phase did the damage.
- **That a minimum of 12 is safe.** The bounds cover 16 faulty workstations, which could feign a congestion and then trickle in every slot. `TestFaultyWorkstationsCannotTakeAllSlotsOfACongestedLink` shows that.
  More than 23 could still do so, until the second fix.
- Probing again at 80% of the peak rate instead of 50% did not help mixed links, and let noise start all 400 in the model.


## On 120 machines

**With that fix, `ten-times` with its workstations on second machines still failed its check.** Those links are tunnels that carry about 2 Gbit/s and lose about 30% of the packets when full. At 1 Gbit/s the uploads alone would need 61 s.

| Build | Workstations' cores | `round_s` | Credits lost of 45,600 |
|---|---|---|---|
| 02933932 | 8 | 107, 107 | 5, one in each of five hospitals |
| ee675c1a | 6 | 107, 111 | Over 110, all with refusals in two hospitals |

The first run's logs were not kept. Its single losses fit a fault that the namespaces then showed, where the gateway restarted a stalled upload only while colleagues were queued:

| Namespaces, one run each, at load averages of 75 to 180 | Result |
|---|---|
| Three of the last connections lose all large packets | Credit lost before; all credited once the gateway restarts an upload at any time |
| With only that change and no injected loss | One run lost 1 credit, and one lost 60. In the second, uploads trickled for up to 22 s without a stall of 4 s, and many more than 24 ran |
| With the rule for trickles, two runs | All credited, in 33.5 and 35.6 s |
| Lowering the limit at each congestion, and not only the first | Tested in the model, and part of ee675c1a |

The second run had no such single loss. The median hospital ended 5 s after the deadline of 45 s, and two were still uploading 20 to 27 s after it, beyond their bound of 19 s. Their gateways had then used their last batch.
That is the stated limit of credit under overload, and a longer `submit_timeout` is the remedy, which was not run.

**What still bound it.** The logs have 13,800 connections that ended at the gateway, 12,500 silences of the own gateway and 6,300 attempts at another hospital. A workstation that hears nothing for 3 s gives up its partial upload,
and may send the next one over the same link. So the product adds load to such a link, and a run cannot separate that from the tunnel's retransmissions. Resuming an upload at its offset, or pacing it at a rate that the gateway states, would avoid both. Neither is built.

## Question for 15 machines

One machine's `tbf` queue does not lose packets as those tunnels do. At which number of connections and window do they begin to lose, how much of the 12 GB is TCP's retransmission,
and does the changed gateway avoid that in the copy of `ten-times` with 7 hospitals? That copy needs two machines for each hospital, and one for the merge.

Plain TCP with transfers of 20 MB, for 3 s on each of seven tunnels. The loss is estimated from the retransmitted segments, at 60 KB each.

| Transfers at once | `SO_RCVBUF` | Median Gbit/s | Loss, about |
|---|---|---|---|
| 8 | Automatic | 2.4 | 10% |
| 24 | Automatic | 2.3 | 25% |
| 64 | Automatic | 2.3 | 45% |
| 24 | 128 KiB | 2.2 | 4% |
| 64 | 128 KiB | 2.2 | 20% |
| 24 | 64 KiB | 1.9 | 0 on most |

So there were two causes. **The windows overflow the queue at any useful number of connections,** and retransmissions explain most of the excess bytes. The silences fit lost acknowledgements of heartbeats.
**And the bound had no time for the queue.** A machine that loses half of its cores carries 0.6 Gbit/s, and needs 98 s, while the last batch was due after 56 s. No resumption or failover rule can fix that.

## The second fix

| Part | Rule |
|---|---|
| Window | An own upload beside 8 others gets an `SO_RCVBUF` of 64 KiB, if its least round trip is at most 20 ms |
| Congestion | A gap of 200 ms is a stall, if the reference rate gives 512 KiB in it. After a congestion, a low total no longer lowers the reference |
| Size | A hospital with fewer than 64 workstations in the roster has no limit and no such window |
| Bound | H includes the quota's updates beyond 64 at 500 Mbit/s |
| Latest start | A queued upload starts whatever the limit once the queue needs all the remaining time at that rate. So faulty workstations in all slots cost no credit |

The bound gives a liar with a quota of 400 a hold of 138 s instead of 19 s. Quotas up to 64 are unchanged, and so are the figures of the close bound. It uses the quota and not the roster, because a liar fills its roster at will.
A hospital of 400 that is silent could already add 71 s to the others' bounds at 1 Gbit/s.

The copy with 7 hospitals, one run for each row. Machines differ between rows, and within one by a factor of five. Retransmissions are for one hospital and round, which has 127,000 segments.

| Step | `ingest_s` | Failed attempts in a round | Retransmissions, thousands | Credits lost |
|---|---|---|---|---|
| 754a0629, two runs | 56.8, 39.3; 55.9 | 577; 789 | 52 to 70 in the second | None |
| The window alone, starting at 24 and without a rule for congestion | 42.4 | 812 | 13 to 82 | None |
| The finer stall without the window | 39.6 | 180 | 45 to 71 | None |
| Both, up to a round trip of 5 ms | 44.7 | 32 | 2 to 41 | None |
| Both, up to 20 ms | 58.8 | 1 | 4 to 13 | None |
| Starting at 64, with a bound at 1 Gbit/s, on slower machines | 69.9, 61.4 | 58 | 7 to 26 | None |
| The same, beside a machine that lost half of its cores, two runs | 98.6; 95.8 | 181; 182 | 4 to 33 | None |
| **Final** | **38.3, 36.7** | 3 in both | 7 to 14 | None |
| 754a0629, with links of 700 Mbit/s, 900 with 5% loss, and one with 15% loss | Not kept | 5,618 | 58 to 121 | **Over 249** |
| **Final,** with those and a link of 450 Mbit/s | 137.6 | 56 | 9 to 34 | **None** |

The window gains no throughput, and has a cost where the processor binds. `large-hospital` without dropouts on one machine took a mean `ingest_s` of 13.0 s before and 13.9 s after,
in 36 rounds each, alternating on six machines. The builds also differ in other commits. A seventh machine exceeded the 40 s allowed for a run with both builds.
The runs in namespaces, with separate slow links, were not repeated.

What failed:

- **A limit from rates alone.** The first samples understate the reference, and each dip of the link lowered it, so 100 to 260 uploads ran.
- **A threshold of 5 ms.** The least round trip of a loaded machine's connections was up to 21 ms.
- **Starting at 24** was best on the tunnels, but took up to 1.75 times as long for mixed links in the test's model.
- **A buffer of 128 KiB** was no faster, and mostly retransmitted more.
- **A bound at 1 Gbit/s** left the slowest machine only 17 s.

Resumption was [built later](bug-uploads-restart-from-the-first-byte.md). A network that outlasts the bound still loses credit, here below about 350 Mbit/s, unless [its rate is approved](bug-slow-local-network-costs-credit.md).

The [run with 60 hospitals](protocol-5-final-runs.md#60-and-120-machines) then lost no credit.
[Resumption](bug-uploads-restart-from-the-first-byte.md) and an [approved local rate](bug-slow-local-network-costs-credit.md) came later.
