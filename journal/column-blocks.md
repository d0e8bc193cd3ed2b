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

A row starts at any offset, and the mask kernel at multiples of 1,024. At 5 million parameters a single stripe would so waste a quarter of its expansion. Adjacent stripes are expanded together, which leaves a calculated 3%.

Taking over a stripe now costs bytes. **First version:** a validator did so as soon as its quota was done, while the announcements were still in transit, and each fetched one stripe too many.
It now waits 50 ms, and for the stripes that are on their way. Liars can stall each single stripe, so after a timeout it fetches all that remain. That timeout first started after the own quota, which would have added 1.4 s to
the close bound. It now overlaps the quota.

**A bug that the simulator found:** the repeated digests are 2 KB, so their interval followed the estimated rate. With a tiny estimate it was 111 s, and a restarted validator stalled the close. It is now at most 4 s.

## Validators on slow links

`foundation` with 15 bits and three dead validators, in the simulator with rated links, no time for computation, and at most two workstations in a hospital. One run each; other changes to pacing lie between them.

| | Stripes, MB | Repairs | Close to result, s | To the last validator, s |
|---|---|---|---|---|
| Column blocks | 218 | 10, of 2.6 GB | 7.6 | 11.8 |
| A slow validator repairs only after the close, and pauses once k+f sums exist | 153 | 0 | 5.3 | 7.9 |

Spare shards that waited behind others had looked overdue. A connection carries one message at a time, so the shards of each repair then blocked 16 of the 18 sources of stripes.
What remains is the link: the result needs the votes of three validators on 300 Mbit/s, and 153 MB take them 4.5 s.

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
It could hide about half a second. The disk takes longer. The step now overwrites the model and the optimizer's state, which saves one model size, or three with FedAdam.
