# Keeping slow links full during the uploads

## Problem

`large-model-links` took 62 to 79 s for 38 s of bytes, some hospitals ended 10 to 15 s after the median, and `foundation-tenth` sealed 167 batches for 120 hospitals.
With a configured rate, a prototype had taken 46 s.

## Method

A patched build logged each direction's rate, estimate and flows every second, and each sample, seal and large message. The 32 cores were shared, at load averages of 100 to 1,500.
That exaggerates stalls, which is how the first cause showed. The same patch ran in the simulator, with the scenario's links, two workstations a hospital and scaled bodies, for times without noise.

## Why the rates were low

| Trace | Cause | Change | Before | After |
|---|---|---|---|---|
| An uplink of 15 Mbit/s fell to 6.9 in one stall of 2 s, and stayed there for 100 s | Growth needs eight quiet samples in a row, of 0.4 s each. A sample needs q−1 busy connections, and spare shards use 18 of 39, so the estimate then froze | The approved rate is a floor until the link has held back 150 ms of data. It returns with the bytes that wait for tokens, and needs no sample | Last certificate after 107 s | All shards after 32 s, in virtual time |
| Downlinks of 40 Mbit/s granted 50 | Members give no samples. Without one, the rate grew to 5% above any throughput, and never fell | A queue that delays every chunk takes that gain back | Queue of 1.1 s, in virtual time | 0.13 s |
| Uplinks of validators fell from 36 to 1 Mbit/s in `members-bytes` | They waited for the grants of full downlinks, and took those queues for their own | A grant states that the downlink is full. A sample in which three quarters of the paths wait for that has no queue | 38 and 72 s, load 540 | 35 and 39 s, load 330, with the previous row |

The frozen estimate also explains the tails of single hospitals. It probably explains the model fetch that varied twofold too, but that was not traced.

A link that is slower than approved is probed again after a delay that doubles up to a minute. At 10, 50 and 83% of the approved rate it stays full, and has a queue above 200 ms in 1 to 7 s of 100.
**A hospital without an explicit approved rate has no such floor,** and an uplink that is faster than approved is found only by a dispersal to q−1 validators.

| Failed | Why |
|---|---|
| A throughput of 97% counts as carried | A link 8% below the rate had a long queue in 23 s of 100. It is now 99% |
| An uplink grows without samples while some path has no queue | It overshot to a queue of 575 ms, since nothing lowered it again |
| An uplink ignores its queue whenever it has sent all grants, or the receiver's window is not full | With 4 validators whole messages are granted at once, so an own queue of 300 to 460 ms stayed |

## Fewer batches

| Case | Rule | Before | After |
|---|---|---|---|
| A batch takes longer than `grace_period` | It waits for uploads in progress, and after the last request for half the time since the roster: at least 5.25 s, and at most a quarter of a batch | 91 batches in `large-model-links` | 60 in every round |
| Many members | The pause is at least a share of the time since the phase began, up to 5.25 s. The share is a sixtieth for each member of a validator, up to a half | 471 batches and 663 groups in `members-count` | 302 and 323 |

- **My first rule followed the design,** and sealed nothing that would be in transit at the cutoff. With a pause of a quarter of a batch, one dropout would have delayed a member of `foundation`
  by 170 s, by calculation. Only continuing arrivals now wait for the cutoff, whose lead allows for an earlier batch anyway.
- **The interval was not the cause among members.** It was already 21 s. Requests came in clumps 1 to 4 s apart, and the pause was about 0.3 s. Scaling the interval by hospitals/n would have changed little,
  and made the stated receipt time the deadline. The longer pause costs a hospital with a dropout up to 5 s for its receipts, in a round that waits for the deadline anyway.
- A batch's time now leaves out failed validators. In `foundation`, three of them raise it from 19 to 65 s.
- At a load of 650 to 1,000, one round of `members-count` lost 392 credits: gateways were still sealing updates 23 s after the deadline. The cause was not isolated. That build lacked the clock that slows under starvation, and four later rounds at loads above 300 lost none.

## The order on a link

All figures are of `large-model-links` in virtual time, from the opening to the result. The shards alone end after 32.5 s.

| Change | Seconds |
|---|---|
| The floor, and the spare shards of a hospital's last batch right behind the quorum's | 54.4 |
| With [column blocks](column-blocks.md) | 47.6 |
| Spare shards ahead of sums, at the sender and the receiver | 46.9 |
| Replacements for late sums from different validators | **45.1** |
| Or, not kept: waiting half a sum's time for late senders | 45.3 |
| Both | 45.1 |

Decoding had taken 33 s for 20 s of bytes for two reasons. The rates were frozen. And once k+f sums were announced, all neighbors of a late validator asked the same one, which then sent 40 sums instead of 19.
Downlinks still idle for about 2 s between the sums and the stripes.

**Large shards end one after another.** With equal turns, a full downlink ends all of them at once, and holds nearly all their bytes before it can verify one. Every second turn now goes to the shortest shard of 4 MiB or more.
Half then end after 74% of the time, and the incomplete ones hold at most a quarter of the bytes, by calculation. I had expected 50%. A sender whose own link needs two thirds of that time ends 12% later; a strict order would add up to 67%.
Its effect on a round was not timed alone.

## Results

Real processes, with relays, column blocks and packing, on the shared machine. Each pair is the two rounds of one run, with its mean load average. None lost credit.

| Scenario | Target | `round_s` |
|---|---|---|
| `large-model-links` | 50 | 53, 57 (500); 68, 66 (680); 64, 68 (510) |
| With 15 bits | 30 | 28, 26 (560); 30, 34 (240); 39, 40 (390); 35, 46 (410) |
| `uneven-links`, 15 bits | 13 | 6.3, 6.1 (260); 9.3, 9.5 (520); 12.8, 14.5 (230, an earlier build) |
| `members-bytes`, 15 bits | 35 | 27, 28 (570); 31, 36 (620); 35, 39 (330) |

A round of `large-model-links` needs 320 to 350 core-seconds, about half of them for chunks of 8 KiB, their grants and the scheduler. A process that stalls cannot send the lost bytes later, so these runs measure the machine too.
In virtual time the links allow 45 s, so the code of 32 rows was not built. It would save about 12 s of that, by calculation.

`members-count` sealed 300 to 318 batches, for a limit of 360. **A validator needs 6.7 to 7.4 core-seconds, for a target of 4.5,** at loads above 300. It needed 9.7 and 11.0 at a load of 540 before the longer pause.
The profile is flat. Curve operations take about 30%. Sockets and the scheduler take about 35%, and 27,000 of 31,000 messages in the uploads are heartbeats of members, heartbeats to them, and their acknowledgements.
Carrying an acknowledgement in the next heartbeat would save about a tenth, but changes how a silent connection is detected, and was not built.

With 13 hospitals on 20 Mbit/s and 3 million parameters, one run of three rounds each, at loads of 600 to 700:

| Approved rate | `round_s` |
|---|---|
| That of the link | 18, 22, 22 |
| Three times that | 21, 22, 25 |
| Half | 31, 22, 20 |
| None | 23, 29, 22 |

A later profile of ten validators, over the start and two rounds, had these shares. The target needs 40% less.

| Work | Share | What could go |
|---|---|---|
| Heartbeats, other messages and the scheduler | About 25% | The acknowledgements of heartbeats, 6% and some of the scheduler. A dead connection would then be replaced after 5 to 7 s instead of 1.7 to 3.7, which outlasts `ContactTimeout` |
| Signatures | 14% | 2% with a cache of all workstations' keys, for 36 MB at 24,000 |
| Opening and checking shares | 11% | Nothing: one key agreement and one evaluation for each workstation |
| Pair seeds, and masks | 10% | Nothing, [as at full size](unmasking-bound.md) |
| TLS handshakes | 7% | Most precede the first round |
| Syncs of shares and shards; execution; garbage collection | 3% each | |

None of these was built: together they would reach about 6.5 core-seconds. In three alternating runs of one round on idle cores, the busiest validator used 9.5, 7.4 and 7.7 at 7310012c, and 7.3, 7.9 and 6.7 at f82fbae3.

## On an idle machine

c7a07a62 on 32 idle cores, three runs of two rounds each. All passed the independent check. That commit still sends late sums ahead of stripes, which 2503d808 reverts.

| Scenario | `round_s` of each round |
|---|---|
| `large-model-links`, 1aee754, alternating with the next row | 82.3, 63.3; 61.0, 63.3; 56.0, 75.6 |
| `large-model-links` | 45.2, 43.6; 45.0, 43.8; 44.3, 44.4 |
| The same, 15 bits | 25.4, 24.3; 25.2, 24.7; 26.4, 24.7 |
| `members-bytes`, 15 bits | 24.1, 25.8; 24.6, 25.8; 24.3, 25.4 |
| `uneven-links`, 15 bits | 6.1, 6.0; 6.1, 5.9; 6.0, 6.1 |
| `members-count` | 11.5, 10.3; 9.6, 9.0; 11.0, 10.3, with 300 to 303 batches and 6.7 to 7.8 core-seconds |
| `silent-links`, whose faults are in round 2 | 2.9, 10.9; 2.8, 10.9; 3.0, 10.8 |
| `silent-links-standby`, likewise | 3.0, 4.0; 2.9, 3.5; 3.1, 3.6 |
| `large-model-memory`, 15 bits, a copy with an upload deadline of 25 s instead of 50 | 18.8, 22.7; 19.3, 30.1; 16.4, 24.9 |

The last copy's first rounds had 7 batches, 1.5 GB and a close of 2.5 to 3.8 s. Its second rounds reached the cutoff while the runner was still masking, and sealed 9 to 13 batches.
A validator then used 2.2 to 2.7 GB, and the close took 2.9 to 5.6 s. So **the target of 2 GB holds only with one batch for each hospital.**
