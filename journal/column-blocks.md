# Closing by blocks of columns, and shards on the disk

## Problem

A validator received k whole shard sums, 0.95 M, to unmask a third of the aggregate. In `large-model-links` the close took 32 s, of which 20 to 29 s passed before the sum was decoded.
A validator also held one shard of each hospital until the close: 4.4 GB in `foundation`.

## Stripes are ranges of columns

Columns are independent codewords, so the rule of k+f digests holds for any range of them. An announcement has up to 64 digests, and a validator receives only the columns of its quota.

| Choice | Instead of | Why |
|---|---|---|
| One message with the whole quota | One for each stripe | 400 messages of 8 KB would bypass the grants, and both steps share one link, so a pipeline gains nothing |
| Pushed by a table that follows from rates and connections | Pulled | A pull costs a round trip, and starts only with the announcements. Tables that differ fall back to a pull |
| No quota for a disconnected validator | Taking over its stripes one by one | With f silent that is ten round trips |
| No quota below half the q-th highest rate | Equal quotas | A third of the sums and two thirds of the stripes are more bytes than all stripes, and the others would wait for its sums |
| The rows stay contiguous | Interleaved rows, which make a stripe one range of the vector | Shards would no longer share the memory of the vector |
| A stripe holds coordinates | Packed elements | The low digit would take 15.5 bits whatever its value |

A row starts at any offset, and the mask kernel at multiples of 1,024. At 5 million parameters a single stripe so takes 21% longer to expand. Adjacent stripes are expanded together, which leaves 2 to 6% (best of five runs on one core).

Taking over a stripe now costs bytes. **First version:** a validator did so as soon as its quota was done, while the announcements were still in transit, and each fetched one stripe too many.
It now waits 50 ms, and for the stripes that are on their way. Liars can stall each single stripe, so after a timeout it fetches all that remain. That timeout first started after the own quota, which would have added 1.4 s to
the close bound. It now overlaps the quota.

**A bug that the simulator found:** the repeated digests are 2 KB, so their interval followed the estimated rate. With a tiny estimate it was 111 s, and a restarted validator stalled the close. It is now at most 4 s.

## The order on an uplink

`large-model-links` in the simulator with rated links; seconds from the start of the round until the last validator has all stripes, one run each:

| | 31 bits | 15 bits |
|---|---|---|
| **Stripes precede sums** | 46.1 | 26.9 |
| And late senders are replaced only after half the time of the sums | 45.8 | 26.4 |
| After the whole time | 44.5 | 27.0 |
| A sum that leaves after k+f announcements precedes stripes | 44.0 | 25.0 |
| And replacement after half the time | 42.6 | 25.7 |

**Wrong guess:** that the replacements of late senders caused the tail. The last sums starved behind the stripes of their senders. The delay gains in one column and loses in the other, so it was not kept.

**Sums ahead of stripes (7732bba9) were withdrawn.** `simulation.TestEquallySlowLinksCauseNoRepair` has 13 validators on 30 Mbit/s. With that order, its three rounds took 83 to 104 s in four seeds, against 69 to 75 s.
Each half fails the test by itself: late sums ahead of spare shards cause repairs, and stripes behind them cause downloads of artifacts.
So stripes must precede spare shards, and those the sums. Not tried: sums ahead of stripes only once every connected validator has announced its own.

As real processes, the scenario misses its targets of 50 and 30 s on the shared machine. Two rounds of one run each:

| | Load average | `round_s` | `close_s` | Egress, MB |
|---|---|---|---|---|
| 31 bits, stripes precede sums | 553 | 57.5, 52.8 | 19.8, 20.4 | 78, 75 |
| 31 bits, late sums precede stripes | 683 | 72.5, 62.8 | 24.3, 21.1 | 75, 75 |
| 15 bits, stripes precede sums | 366 | 33.7, 34.2 | 10.1, 10.5 | 44, 41 |
| 15 bits, late sums precede stripes | 385 | 32.3, 33.7 | 9.4, 9.4 | 43, 40 |

In the simulator at 31 bits, spare shards take 8 s of the close, and sums and stripes 5.5 s each. The link alone needs 3.4 s for the sums. Check-in took 3 to 7 s in the real runs.

## Validators on slow links

`foundation` with 15 bits and three dead validators, in the simulator with rated links, no time for computation, and at most two workstations in a hospital. One run each; other changes to pacing lie between them.

| | Stripes, MB | Repairs | Close to result, s | To the last validator, s |
|---|---|---|---|---|
| Column blocks | 218 | 10, of 2.6 GB | 7.6 | 11.8 |
| A slow validator repairs only after the close, and pauses once k+f sums exist | 153 | 0 | 5.3 | 7.9 |

Spare shards that waited behind others had looked overdue. A connection carries one message at a time, so the shards of each repair then blocked 16 of the 18 sources of stripes.
What remains is the link: the result needs the votes of three validators on 300 Mbit/s, and 153 MB take them 4.5 s.

In a later run a validator died with spare shards unsent, so the slow ones had to repair that head: 10.4 s to the result and 13.5 s to the last validator.
That run also showed a race that cost one validator 3 s: the network handled a decline alone, so one that arrived while the shard was being read from the disk canceled nothing.
The transport now also delivers a decline of shards, in the queue of the requests, so that it cannot cancel a later one. A further request for the same batch resumes the canceled answer, since a peer gets only two reads at a time.
The run was not repeated. Snapshots and pages of the log [followed later](bug-uncharged-scans-and-declined-builds.md).

A [trial](trial-of-relays-and-column-blocks.md) found that a validator on 5 Mbit/s served no result while rounds followed at once. A source has one request outstanding, so between two stripes the next round's shard took its connection for 14 s.
With 7 validators, 1 million parameters and five rounds, as real processes at a load average of 400 to 700:

| Change, each with those above | Rounds served before the next ended, in each run | Last round, seconds after the result |
|---|---|---|
| None | 0 of 4 | 17 |
| With a slow validator, one stripe for each fast one | 1 | 16 |
| Its stripes overtake spare shards | 3, 1 | 9, 17 |
| After the result any unmasker is a source, so no request waits for a busy announcer | 4, 4, 4 | 3.0 in each |

A validator that misses a round still downloads pieces, which wait in the same way.

**Not built:** declining the spare shards before the result. Liars that announce their sums to one validator alone could then force it to repair every head.

## Shards on the disk

If a shard of each hospital exceeds 256 MiB, and one exceeds 1 MiB, each gets its own segment. A finalized head is added to a running sum and freed. A child costs two reads of its parent, to verify it and to subtract it.
A peer gets two answers from the disk at a time. Smaller shards stay in memory and are added at the end, since a sync and two reads for each would cost more than they save.
Reading all heads at the close instead would put 4.4 GB on the critical path. Every third validator of the simulator has no memory for shards.

## Applying and storing

Core-seconds at 100 million parameters and 15 bits, scaled from one run at 25 million on a loaded machine:

| Decode the sums | Encode all stripes | Decode them | Unpack | Norm | Apply | Each SHA-256 |
|---|---|---|---|---|---|---|
| 0.5, for all columns | 0.5 | 0.4 | 0.1 | 0.03 | 0.2 | 0.25 |

**Applying each stripe as it arrives was not built.** The norm of the whole aggregate decides the scale of the step, and a stripe spans all rows, so no prefix of the file is final before the last one.
The step overwrites the model and the optimizer's state instead, which saves one model size, or three with FedAdam.

`large-model-memory` with 15 bits, two rounds of one run each. Other jobs shared the cores and the disk, and other changes lie between the rows, so only the traces below isolate a cause.

| | Load average | `close_s` | Memory, GB |
|---|---|---|---|
| Column blocks and the running sum | 1,055 | 9.4, 10.9 | 1.7, 1.9 |
| In place; a packed aggregate; each file is written once it is hashed | 159 | 5.0, 5.2 | 1.6, 1.7 |
| The model is read with the early sum | 309; 260 | 8.8, 5.8; 6.1, 7.1 | 1.7, 2.0; 1.6, 1.6 |
| Each stripe is decoded when it is known | 436 | 3.3, 3.5 | 1.5, 1.6 |

A trace before the last row had all stripes at 0.33 s, the aggregate at 0.91, the next model at 1.06, both hashes at 1.46, and the syncs at 4.09 s.
Seven validators write 3.6 GB to one disk, which took `dd` 2.4 to 5.2 s. That now binds. The round with 2.0 GB had a second batch's egress.

## At full size

`foundation` with 15 bits and three dead validators, one round on 50 machines, before the last three changes above: `close_s` was 8.2 s, and the largest validator used 2.2 GB.
The median validator had decoded its quota after 1.5 s and had the aggregate after 4.0 s, and the result followed at 6.5 s.
