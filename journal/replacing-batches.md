# Replacing a batch in transit

## Problem

No gateway can end before its last update plus one batch. With spread arrivals, slow members ended up to three batches after it: the first update left alone, and the others waited for it.
The early batches also used the validators' downlinks. In `foundation-late`, one on 300 Mbit/s needs 129 s for one batch of each hospital, there were 240 batches for 120 hospitals, and after three failures each quorum needs such validators.

## Method

The simulator ran the scenario's 31 validators, 89 members, rates and faults in virtual time, with a tenth of the bytes and rates, by a patch that is not kept. It drew its own arrivals and dropouts, and had standbys only
for the three killed validators. It has no time for computation. For the earlier code it closed 176, 222 and 217 s after the deadline, and 55 machines took 190, 247 and 202 s. Each figure is one seed.

## Design

A further update gets a *replacement*: a sibling of the batch in transit that holds its updates too. The ledger already accepted only one child of a head, so no message or rule of execution changed.

| Question | Decision | Reason |
|---|---|---|
| When is the old batch canceled? | Once all members have countersigned the new one | A member that has hung or left keeps its credit, and a faulty workstation cancels nothing without a valid countersignature. It is then a member itself, and once it leaves, the batch is irreplaceable |
| Which batch is too far along? | One with less than 1 s and two of its drafts left | If it ends during the new draft, that is repeated as its child |
| For how long? | Until its oldest update has waited 2·B, or an interval and B, and not after the grace period | After 3·B a workstation asks its standby, whose batch would share the link. H needs no change, since a replacement only takes the place of the batch in transit |
| While others are missing? | Only if the replacement stays replaceable until it ends, or until the deadline | See the failed attempts |
| Slots | A replaced batch keeps its slot until a sibling is accepted. Half of the slots are kept, unless there is one for each missing workstation | Some validators may have the whole shard, and charge it |
| Remote chains | Never replaced | A faulty hospital could have the honest one's batch rejected. Without standbys, they were not the last in round 2 of two seeds |

Two sums that differ by one update disclose that masked update. A parent and its child already did, and the gateway, which is not trusted, has each masked update anyway.

A replacement makes an early seal harmless to the own link, but not to the receivers. So three rules apply to a batch that outlasts the grace period while workstations are missing:

- It waits, from the hospital's first request, for as long as the round's slowest hospital needs longer for a batch. That hospital cannot have its receipts earlier, but it may send nothing.
  So the wait is at most the time in which the slowest validator receives a shard from each hospital.
- From one batch and a grace period before the deadline, each update is sealed at once, if the slots suffice.
- With such slots, a pause is at most the time by which the own link is faster than the round's bottleneck, and at least 5.25 s.

## What each change gains

`foundation-late`, in seconds from the deadline to the first validator's result. The last update plus one batch at 90% of the link ends 29 s after the deadline. In round 1 the slowest links carried more.

| | Round 1 | Round 2, three kills | Round 3, two liars |
|---|---|---|---|
| Before | 183 | 237 | 293 |
| Only [relays after the deadline](relays.md) | 149 | 266 | 201 |
| Only replacements and the wait for the slowest hospital | 80 | 100 | 133 |
| Relays and replacements, without that wait | 27 | 38 | 36 |
| **All** | **27** | **39** | **38** |

Round 2 with other deadlines, in seconds from the roster to the last receipt:

| Deadline | 95 s | 480 s | 480 s, no dropouts |
|---|---|---|---|
| Before | 525 | 265 | 265 |
| All | 210 | 210 | 210 |

`late-arrivals` on real processes, `close_s` of each round. One run each, on 7 cores of a busy machine.

| Before | Without the change to the relays | Both, be67972f | 2c9cc665, with later changes to relays and repair |
|---|---|---|---|
| 54.1, 49.6, 61.7 | 15.7, 22.7, 51.8 | 14.3, 15.2, 31.7 | 7.1, 9.1, 21.0 |

`foundation-late` on 55 machines, one run each; the hosts were quieter in the second. Only the second has the change to the relays.

| | Deadline to close, s | Batches | Receipt, median and 99th percentile, s |
|---|---|---|---|
| Before | 190, 247, 202 | 240, 236, 244 | 54, 305; 109, 372; 46, 319 |
| be67972f | 19, 16, 22 | 124, 139, 169 | 72, 177; 90, 177; 54, 167 |

Other shapes in the simulator, in seconds from the roster to the last receipt. Both columns have the change to the relays.

| Consortium | Last update | Deadline | Dropouts | Before | After |
|---|---|---|---|---|---|
| 13 hospitals of 20 on equal links, a batch in 34 s | 100 | 120 | 4% | 142 | 124 |
| The same, uniform arrivals, four seeds | 100 | 120 | 4% | 141 to 143 | 124 to 131 |
| The same | 119 | 120 | 4% | 149 to 156 | 141 to 146 |
| The same, one seed | 100 | 400 | None | 139 | 122 |
| 70 hospitals of 3, a shard from each in 98 s | 60 | 100 | 4% | 134 | 100 |
| 40 hospitals of 8, a shard from each in 111 s | 60 | 130 | 20% | 187 | 123 |
| The same, a burst | 0 | 130 | 20% | 80 | 80 |

## The wait for a receipt

A hospital's first updates now get their receipts with its last. Seconds from an update to its receipt in `foundation-late`, as median and 99th percentile, with the traffic of all links:

| Wait for the slowest hospital | Round 1 | Round 2 | Round 3 | Result after the deadline if the kills come at 70 s, two seeds |
|---|---|---|---|---|
| The earlier code | 34, 303; 276 GB | 118, 370; 288 GB | 34, 344; 342 GB | Not run |
| None | 34, 188; 225 GB | 76, 199; 236 GB | 35, 198; 256 GB | 51, 41 s |
| Half | 46, 188; 198 GB | 69, 199; 205 GB | 46, 199; 222 GB | 48, 48 s |
| **Whole** | 68, 188; 158 GB | 70, 199; 204 GB | 69, 198; 183 GB | 36, 31 s |

The other rows are 2c9cc665 with `slackTime` scaled. The wait doubles the median in a healthy round, and gains nothing in the tail of the scenario's own three rounds.
It stays because it saves up to 30% of the traffic, and 9 to 14 s of the tail when validators fail later: a slow validator then receives 5.1 instead of 7.5 GB, since a child needs its parent's shard there.
I first credited it with 16 s in round 2 as well. With the later rules that difference is gone.
In a burst with dropouts the last receipt came after 117 instead of 120 s, and the 90th percentile after 104 instead of 71 s.

## What failed

- **Replacing whenever a child would pass the deadline.** With steady arrivals, the same old updates were replaced again and again until they reached their limit, and the last update then waited for a whole new batch.
  The last receipt came after 131 to 141 s instead of 124 to 131, and with arrivals up to the deadline one seed was worse than before. Such a batch now ends, and the next one has only young updates.
- **Taking the unsent bytes as the remaining time.** In one of two seeds a member's batch was not replaced for 95 s, and the round closed 50 s late. The bytes for three dead validators had probably counted as sent.
  Validators that read and never acknowledge would have done the same. A batch whose acknowledgements are overdue now counts as unsent, which removed that delay.
- **Staggering the gateways' late seals** over the time that the validators need for all shards. With half and with all of that range, the last receipt moved by −3 to +9 s in three shapes whose downlinks bind.
  A full downlink shares its rate equally, so batches that start apart still end together.
- **Waiting for the slowest hospital although the validators' downlinks are idle.** A model's trial let all workstations of the only hospital on 1 Mbit/s drop out, and `ingest_s` rose from 19 to 31 s.
  With the limit by the validators' time it is 19 s again, and `foundation-late` has the same waits as before. A round whose downlinks are slow and whose slowest hospital sends nothing still pays up to that time, which is a known issue.
- **Not built: a lower priority for batches that may be replaced.** A connection carries one message at a time, so such a shard would hold up the fragments behind it, and a message cannot be promoted at the deadline.

## A gateway that corrupts its shards

A model's trial with such a liar on 2 Mbit/s had a `close_s` of 54 to 58 s, against 31 to 42 s before. Two other shapes gave 41 against 59 s, and 50 against 51 s.
We first blamed the relays' retries. Traces of both builds, run at the same time, show that this gateway sends no piece at all.

The test's liar is the honest code with altered shards. It reports itself out of service once validators have missed two copies of one batch, and its workstations then turn to the standby, whose batch ends the phase.
A replacement starts that count again, and the liar's forged copies of the replaced batches still cross the link first.

| Seconds from the round's first update; the deadline is at 33 | 46c444ff | With replacements |
|---|---|---|
| Start of the batch that shows the fault | 7.8 | 22.8 |
| Out of service | 33.8 | 59.0 |
| The standby's batch is final | 60.3 | 85.2 |

With a liar that cancels those copies, it was out of service at 39.5 against 57.4 s.

A real liar need not give up. We patched both builds so that this gateway only stays busy, which is not kept. H is 103.3 s in both. `close_s` on real processes:

| The gateway | 46c444ff | With replacements |
|---|---|---|
| Is honest | 33.1 | 19.1 |
| Corrupts its shards | 29.5, 29.4 | 52.8, 53.6 |
| Only stays busy | 107.3, 107.6 | 107.5, 107.5 |

So the longest hold is unchanged. The slower failover stays a known issue, since neither small change helps:

- **Validators stop waiting for a gateway with an invalid delivery.** The standby's batch ends the phase, and it starts no earlier. A close before it would cost those workstations their credit.
- **A replacement inherits the count of copies.** The replaced batches of the trace had no second copy yet.

## The relays' budget after a failover

A hospital's two gateways share one budget at each relay, and canceled pieces count. The standby does not know what is left, and treats a relay without budget like one that withholds.
The simulator crashed a relayed gateway with eight spread updates at ten times from 30 s before the deadline to 9 s after it. The budget is 16 models there, and was also patched to 2 and to 1, as with many slow hospitals for each relay.
No run lost a credit, and an exhausted budget delayed the round's end by at most 8 s, with a batch of 11 s. Nothing was changed: a budget for each gateway would double what a faulty hospital can have relayed.

## What binds next

The slowest member's link: the close follows its last update plus one batch within 1 s in the simulator. After three failures, the slower validators receive 5.7 to 6.0 GB for 4.4 GB of heads, and end about 20 s before that member.
