# Overload must not feed itself

All runs shared a 32-core machine with other work, at the load averages given. "One core" therefore means at most one.

## Lost credit

[Earlier runs](drained-gateways.md#overload) with 16 validators on one core had lost 6 and 622 credits. The same scenario
(130 workstations each, timeouts of 2 and 3 s) lost 153, 889 and then a whole round at a load average of 400. The workstations' log, split
by own and remote gateway and by time, showed three causes.

| Cause | Evidence |
|---|---|
| Starved workstations began after the deadline and were refused, although the gateways then held the phase for 11 to 127 s | 153 refusals by the own gateway in round 1, all within the hold |
| Each refusal made its workstation ask f+1 other validators, with a handshake for each | 2,969 refusals as late, and a round of 318 core-seconds instead of 79 |
| Drafts expired on the wall clock. After three expiries the gateway dropped the update and refused the workstation for good | 519 "no countersignature arrived", then 388 "failed verification 3 times" |

| Option | Verdict |
|---|---|
| Measure overload by late timers, as the view timeout does | With a thirtieth of a core, the median timer was 20 ms late, as on a busy healthy machine |
| Slow the whole node's clock | It would falsify the times in the log, and heartbeats must keep the peers' timeouts |
| Stretch the deadline by the starved time | On paper: every round with a dropout would wait longer on a loaded machine, although nobody is arriving |
| **A run clock from the kernel's run-queue times** | Chosen for the ledger, the gateway and the due phase. A timeout then fires once the backlog has drained, so retries use only spare time. No message can slow it |
| **Take late uploads while the phase is open anyway** | Chosen, for a starved gateway, and when f+1 validators are busy after the deadline |

**Wrong guess.** We expected the run clock to suffice. With it alone, a run lost 921 and 543 credits: the runner was starved far more than
the validators, which were idle while they waited. No gateway can measure that, so the second case of late uploads needs no measurement.
With both, a run lost 1 of 5,920. That workstation's circuit breaker was open, and six other validators refused it before its own gateway
had answered a probe. It now waits for that answer. Two later runs of three rounds lost none, one of them with the runner on three cores.

Late check-ins could use the last three slots within 2 s. The groups after the deadline now share the grace period.

**A regression of the run clock.** If one gateway alone was starved, it waited 20 times as long for a hung workstation, while the others counted its bound on the
wall clock. `TestOnlyStarvedGatewayDeliversWithinItsBound` showed the loss. After the deadline, a gateway's time now runs at least as fast as the validators' grace period.

## CPU

One round of 31 validators, 1,240 workstations and 50,000 parameters, without dropouts. A temporary patch counted the messages by kind.

| Loop | What was counted | Change |
|---|---|---|
| The ledger repeated its status, vote, ping and inventory to all peers whenever a step took 200 ms | On one core, 806,000 messages in a check-in that never ended, against 191,000 for the round on four. 454,000 were statuses, pings, pongs and inventories | The run clock: 19,000 of those up to the first uploads |
| A heartbeat missed 3 s, so the workstation closed its connection and probed 11 validators. Their handshakes delayed more heartbeats | With only the validators on one core: 115,000 connections, and no end after 170 s | A starved gateway says so at once, and a timeout doubles after a silence: 4,600 connections, of which 4,100 are the round's own |
| Links replaced connections whose acknowledgement was 1.7 s late | 1,900 more handshakes in that run | A starved process waits 3 s longer |
| A starved workstation took its own late timer for a late heartbeat, and then polled all validators for epochs | 28,000 connections | The timer yields, and starts again if it is late itself |
| The ledger ordered each certificate alone, which took the CPU from the workstations and spread their arrivals further | On two cores: 279 blocks against 13 on 32, and 141 core-seconds | Certificates wait for a common time while the machine is saturated: 73 blocks and 83 core-seconds |
| Groups and batches are sealed at intervals, so a longer round has more | 118 groups against 34 | Longer intervals while the machine is saturated: 78 groups and 75 core-seconds |
| Busy heartbeats, every second to all peers | A quarter of the messages | Every 2 s until shortly before the upload deadline. Not measured alone. In check-in it delayed a light gateway's recovery from lost events, so it stays there |

600 hospitals on one machine did not become ready within 3 minutes. A validator sends a light gateway heartbeats only once it hears it, so a gateway whose
other handshakes were queued closed its idle reverse connection after 5 s, and dialed again. Each silent dial also started a second one to measure the round trip.
On a saturated machine, the dial now waits 30 s and the idle connection 60 s. With 16 validators and 160 members on two cores, idle closes fell from 7,087 to none,
round-trip probes from 2,594 to under 200, and the time to readiness from 65 s to 47 and 61 s. The 600 hospitals were not run again for this entry.

View changes, rebuilt batches and garbage collection were no cause: the same runs had no change of leader beyond the start, and at most ten collections.

Core-seconds of the round, one figure for each run, at load averages of 130 to 690. The same work varies by a third with that load. Eight cores were not measured.

| Cores | 9b807334, with the patch | After |
|---|---|---|
| 32 | | 53, 55 |
| 4 | 71 | 68, 76, 78 |
| 2 | 409, and 113 credits lost | 61, 80, 94 |
| 1 | Aborted | 120 |
| Validators alone on 4; their CPU only | | 34, 37 |
| Validators alone on 1; their CPU only | Not run. No end after 170 s with only the run clock | 38, 42 |

So a quarter of the cores costs the validators 1.0 to 1.2 times the CPU. With the workstations on the same cores, one costs 1.6 times as much as four, which misses
the target of 1.3. The runner's process then gets the share of one validator, so arrivals spread over two minutes. Heartbeats and blocks cost by the second, and they bind.

On idle AMD EPYC cores, in three alternating runs, the same round took these core-seconds. A quarter of the machine meets the target with the runner too, as it did before the changes for members. One core of four was not run again.

| Cores | 7310012c | f82fbae3 |
|---|---|---|
| 32 | 71, 61, 62 | 61, 61, 57 |
| 8 | 77, 56, 58 | 69, 55, 59 |

Rejected on paper: a leader that delays its blocks. The followers would need a longer timeout, which a faulty leader could then use.

## Members

A member has cores of its own, so its run clock does not slow with a validator's. Two of its timers therefore added load when the validators were slowest.

| Loop | Change | Its gain |
|---|---|---|
| An acknowledgement that is 1.7 s late made each member dial again, and abandon that handshake after 2 s | A starved process says so in its acknowledgements, and for 30 s its peers wait as if they were starved themselves | Tested, but not timed alone |
| Unanswered probes, and the digests of unordered certificates, went to every validator each second | The pause is half of the silence so far, up to 8 s, and restarts with a disconnection | In a check-in of 160 hospitals that stalled for 3 minutes, 25,400 announcements instead of 61,500, and 6,400 probes instead of 8,400 |

In that run, three quarters of all messages were heartbeats, and both changes together left the total at 1.3 million.

## The end of a split

| Cause | Change |
|---|---|
| A workstation closed the connection of each probe that found a gateway not ready. Every 1.5 s it also probed another validator, and fetched an opening from its own on a new connection. For 2,400 workstations that is up to 4,800 a second, by calculation | It keeps the connection to its own gateway, and fetches the opening every 15 s. While that gateway holds its request and another one is isolated too, the probes slow down to 30 s |
| A silent connection between validators still took every heartbeat, ping and vote. The kernel delivered all of them at the end, on 1,800 links | Nothing more is written once a dial has failed too. In the test, at most 20 of 120 messages arrive |
| After a long split every request had passed its deadline, so all were repeated at other hospitals: 2,000 after one of 10 minutes | The deadlines move by the length of the split |
| At the start, each workstation probes n−q+1 validators | The hedged search ends after three that are isolated. No gain was measurable on the loaded machine |

60 validators and 2,400 workstations were split in halves during the uploads, at load averages of 220 to 680. No run of the table lost a credit.

| Code and split | Runs | First commit after it | Connections a second that ended at validators |
|---|---|---|---|
| 9b807334, 30 s | 1 | 1.0 s | 1,100 during it, and 1,640 in the next 10 s |
| After, 30 s | 10 | 0.9 to 2.6 s | 77 to 1,060 during it, with a median of 920, and 750 to 970 in the next 10 s |
| After, 600 s, without the last two changes | 1 | 2.0 s | 98, and 50 in its second half |

A short split thus still costs each workstation about ten handshakes: its first search, and the outage's first probes. We guessed that slow probes caused further
ones, but a hedge delay of 750 ms instead of 150 gave 815 a second in one run, and was dropped. The earlier code was not run with a long split.

The delay of 40 s was not reproduced, so these causes of it are inferred. The runner's partitions hold bytes in proxies, and drop no packets.

A container's quota and steal time have [their own entry](bug-run-clock-ignores-steal-time.md).

## Not tried

- The simulator has no run clock. With one patched in for one validator, 200 schedules lost no credit, and two exceeded the time bound of the close by 0.4 s.
- `full-size` on an idle machine. At its peaks, the wait for a shared block could add up to half a second to a phase.
- A workstation leaves a starved own gateway after its bound and the pauses on the wall clock. It keeps that request, but also asks the others.
