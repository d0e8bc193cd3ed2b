# A gateway's memory

A gateway first held all updates in memory and tuned only the garbage collector. The second part bounds that memory, and
replaces the size of the first one's reserve and its retention while idle.

- [Garbage collection: a quarter of the live heap plus 64 MiB](#garbage-collection-a-quarter-of-the-live-heap-plus-64-mib)
- [A fixed working set, and a spool for the other updates](#a-fixed-working-set-and-a-spool-for-the-other-updates)

## Garbage collection: a quarter of the live heap plus 64 MiB

### Problem

A gateway holds its hospital's updates, 800 MB for 40 workstations, and discards them every round. Go's default lets
the heap double. A lower `GOGC` is nearly free for large buffers, which hold no pointers, but collects a small heap
constantly. `GOMEMLIMIT` needs a number that depends on the hospital and the model.

### Measurement

A synthetic program with 300,000 live linked objects and `GOMAXPROCS=4`, three alternating runs on a loaded machine.
"Large" keeps 40 buffers of 20 MB and replaces each five times. "Small" allocates 40 million short-lived objects.

| Setting | Large: peak RSS | Large: CPU s | Small: peak RSS | Small: CPU s |
|---|---|---|---|---|
| Default | 1,680 MB | 1.49, 2.84, 2.96 | 45 MB | 3.17, 3.34, 3.47 |
| `GOGC=25` | 1,070 MB | 3.10, 3.99, 4.37 | 29 MB | 6.50, 7.68, 8.05 |
| **`GOGC=25` and a 256 MiB ballast** | 1,110 MB | 2.49, 2.63, 2.64 | 97 MB | 1.87, 2.15, 2.18 |

The ballast is never touched, so it is not resident; it only adds 64 MiB to the collector's headroom. It saves a third
of the memory when that matters and a third of the CPU on a small heap, and costs 50 MB there. Adjusting `GOGC` after
each cycle would give the same curve with more code, and was not built. Real rounds were not compared.

### Second decision: keep the working set resident

Real rounds overturned the ballast. Full size on one machine took 64 s to ingest in round 1 and 26 s in round 2, with
twice the CPU in the first. Touching a fresh 20 MB buffer cost:

| Memory | Time |
|---|---|
| Recently freed inside the virtual machine, 4 KiB pages | 12-17 ms |
| The same, with `MADV_HUGEPAGE` | 3 ms |
| Returned to the hypervisor, which happens 2 s after it is freed | 74-109 ms |

Masking the same buffer takes 30 ms. Go gives idle memory back between rounds, so every round paid this on its critical
path. A buffer pool would need reference counts across the connection, the loop and the workers, where a mistake
corrupts a sum. Package `heap` instead turns proportional collection off and sets a memory limit after each collection:
the larger of a reserve and 1.25 times the live heap, plus 128 MiB. A validator reserves one update for each of its
workstations plus 8, at most 1.6 GB, and touches it before it listens. The benchmark's runner does the same for its
workstations.

Together with direct writes and shared unmasking, `ingest_s` of round 1 fell from 64 s to 12 s. Neither of the other
two touches that phase much, but we did not time this change alone. It costs the reserve as permanent resident memory.

## A fixed working set, and a spool for the other updates

### Problem

A gateway held one buffer for each upload until its batch was finalized: 5.5 GB for a hospital of 240, and 16 GB for 40
updates of 100,000,000 parameters. Guests added theirs. The heap's limit followed the live data and knew nothing of a
container, and an idle validator kept 1 GB. The simulator's models are tiny and the promise check looks at records, so
neither sees memory.

### Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which updates are spooled | Those beyond a working set of 1 GB, which holds a hospital of 40 | All: a fresh page of the page cache costs more than masking it (["Garbage collection: a quarter of the live heap plus 64 MiB"](#garbage-collection-a-quarter-of-the-live-heap-plus-64-mib)), on the main job's critical path |
| How | Each chunk of 64 KiB goes straight to the file | A pool of whole buffers: stalled uploads would hold it, which needs eviction, and one buffer can be 400 MB |
| Running sum | A worker adds each complete file at once. A rebuilt batch subtracts the members that left | Reading all files at sealing: 7 GB from a disk of 500 MB/s exceed the grace period. Adding chunks as they arrive: uploads in progress would be partly in the sealed sum |
| Closing files | The event loop closes those that no member, batch or running sum needs | Finalizers: the collector rarely runs. Reference counts: one mistake closes a file in use |
| A workstation's repeated upload | Stays out of the running sum | The sum keeps the files of its terms, so one workstation could fill the disk |
| Full or corrupt disk | `unavailable`, with space left for the store and a CRC-32C for each chunk | Without the checksum the fingerprints still prevent a wrong sum, but blame the workstation |
| Own uploads at once | 64, each counted for 1 s at most | No limit: with 382 at once on a loaded machine, 2 workstations missed heartbeats for 3 s. A fixed limit: 400 workstations at 10 Mbit/s each would need 112 s, not 16 s |
| Idle memory | Returned after 30 s with under 128 MiB of allocation | Faulting it in again at a check-in would hold it through minutes of training. A round after a pause now pays the page faults |

The alternatives were rejected by calculation, apart from "no limit".

### Measurements

One run each on 13 virtual machines of 8 cores and 32 GiB, at 1 Gbit/s, 40 ms and MTU 60,000, with 5% dropouts.

| Size | `round_s` (check-in + ingest + close) | Validator | Runner |
|---|---|---|---|
| 13 hospitals of 40, 100,000,000 parameters | 44.8 (0.4 + 38.0 + 6.4) | 4.71 GB | 17.0 GB |
| 13 of 400, 5,000,000 parameters, two rounds | 20.3 (0.8 + 15.6 + 3.8), 22.7 (1.5 + 17.4 + 3.8) | 1.49 GB | 10.0 GB |
| 60 of 400, 10,000 parameters, up to 5 hospitals on a machine | 31.3 (10.7 + 11.7 + 8.8) | 0.66 GB | 3.9 GB |

The second run failed its check. Round 1 was sampled for an investigation, and an honest hospital was found overdue when round 2
ended. Its 380 simulated workstations share 8 cores, so by calculation their answers need about 60 s, and the upload phase had 25 s.

On one loaded machine, the validator of a hospital of 400 peaked at 1.30 GB and held 0.19 GB once idle. For a hospital of 40, three
alternating pairs of five rounds gave a median `ingest_s` of 1.05, 1.64 and 1.57 before, and 1.13, 1.24 and 1.66 after. The load
average rose from 56 to over 165, and the worst rounds were 2.24 s and 4.35 s, so this excludes only a large difference.

### Hundreds of writers

In `ten-times` on 60 machines, summing a batch of 18 updates took 10 to 13 s, and 72 uploads missed the countersignature timeout.
Each upload counted toward the limit for only 1 s, so all 380 ran at once, each in a write on a thread of its own. Allocating fresh
pages took 37% of a machine's time in the validator. Three runs on 7 machines with 380 workstations each, rotating the options:

| Option | Last receipt, s | Longest time from sealing to commitment, s |
|---|---|---|
| None | 11.6, 15.6, 13.1 | 3.9, 7.2, 5.1 |
| No check of the free space | 13.5, 12.9, 10.8 | 5.6, 5.2, 3.3 |
| 2 writes at once | 19.6, 17.9, 21.5 | 0.2, 0.3, 0.4 |
| 4 writes | 15.1, 12.1, 16.2 | 0.4, 0.3, 0.4 |
| **8 writes, one for each core** | 13.7, 10.6, 10.1 | 0.6, 0.2, 0.2 |
| 64 uploads, whatever their age | 14.1, 12.5, 10.0 | 2.6, 2.4, 1.7 |
| That, with 4 writes and no check | 11.2, 11.9, 11.6 | 0.05, 0.04, 0.08 |

We kept one write for each core, and an upload now also counts while it waits for the spool, so slow links still block nobody.
With both, 13 hospitals of 400 had their last receipts after 10.6 to 13.4 s, and commitments within 0.3 s.
Direct writes ran at 1.0 to 1.8 GB/s and the running sum would have to read them back, so they were not built.

### Direct I/O

The page cache cost 44 of a spooled update's 85 core-ms, nearly all for fresh pages. The spool now writes and reads its chunks
with `O_DIRECT`, and a chunk has 512 KiB instead of 64. With `dd`, writing and reading 20 MB directly took 14, 9 and 6 core-ms
in transfers of 256 KiB, 512 KiB and 1 MiB. A stalled upload holds one chunk, so 400 of them hold 210 MB at 512 KiB.

This change alone, on 4 machines of 8 cores without a rate limit or dropouts, MTU 60,000, one run each:

| Size | `round_s` before | After | Validator's core-seconds before | After |
|---|---|---|---|---|
| 4 hospitals of 400, two rounds | 11.1, 12.2 | 9.8, 10.7 | 43.4, 43.1 | 26.8, 27.6 |
| 4 of 40 with 100,000,000 parameters | 48.0 | 36.6 | 146 | 100 |

In a profile of the first, an update costs 57 core-ms: 17 for socket reads, 10 for AES-GCM, 5 for TLS's copy, 10 for the
spool's write and checksum, 8 for reading it back and adding it, and 7 for the hash and range check.

The price is that each spooled update now crosses the disk twice, even where memory is free. These disks wrote 1.6 GB/s
and read 2.5 GB/s; at 500 MB/s, a burst of 400 updates would take about 29 s by calculation.

### Peak memory of protocol 2

With 13 hospitals on machines of 8 cores, in one run each, a validator peaked at 1.49 GB for 400 workstations and 5,000,000
parameters, and at 4.7 GB for 40 and 100,000,000 (`large-model`).

## The reserve includes the garbage

On 60 machines, a profile put 1 to 2.8 core-seconds a round on the line of the decoder that first reads its new output, which
costs 0.05 in a benchmark. Those are page faults. At a round's peak the heap's limit is a quarter above the live data, and
afterwards it fell to the reserve, so the runtime returned about 250 MB and faulted them in again. The reserve now includes
that quarter.

One run of three rounds each on the same machines, a few unrelated commits apart: the busiest validator used 15.9, 10.8 and
10.9 core-seconds before, and 8.8, 9.2 and 9.1 after. `round_s` was 4.43, 3.62 and 3.72 s against 3.94, 3.62 and 3.92 s, so
only the first round gains: with dropouts, the decoder runs before the deadline. Peak memory stayed at 1.4 to 1.5 GB.

## Copies of a large model

Heap profiles at 100,000,000 parameters showed, in models of 400 MB:

| Memory | Size | Change |
|---|---|---|
| The reserve: 8 models and a quarter for garbage | 10 | 6 models, and at most 256 MiB of garbage |
| The first model, through the dashboard's copy of the configuration | 1 | Released. So are the share keys in that copy, which outlived their deletion |
| A new aggregate, beside a decoded sum that came too late | 1 | Its memory is reused |
| The previous model, beside the shard sums | 1 | It is read after the decoding |
| All shards of the candidate, as garbage | 2.3 | One tile at a time |

7 hospitals of 3 on one machine, 7422ea2 against b769145, three alternating runs of two rounds: a validator's peak fell from 4.55, 4.98 and
4.89 GB to 3.22 GB in each. `round_s` was 30.8 to 35.6 s before and 30.4 to 34.0 s after; the shared disk limits it. Two later changes are not in those runs:
the reserve counts the first model, and a gateway copies its own shard, which had kept the batch's whole sum alive.

**Several batches still need 5 GB.** Those runs had one batch for each hospital. With 7 hospitals of 5, arrivals over 70 s and both later changes, one validator
peaked at 4.97 GB on a loaded machine. Its gateway held three cumulative sums (the head and two batches in progress), the shards of two, and two running sums.
Sealing only after the previous batch is finalized would save about 1 GB, but a leader could then delay the parent past the grace period.
