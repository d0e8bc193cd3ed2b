# Storage: Pebble for records, files for blobs

## Problem

Votes need small synced writes with low latency. Shards and models of 1 to 400 MB would be copied several times by a
log-structured store and would sit in its log ahead of the votes. So records go to Pebble, and each blob is one
checksummed file. All blobs share one flat directory, with percent-encoded names: one directory sync makes a write
durable, and no empty directories pile up.

## Concurrent blob writes

Every blob write in progress holds a thread. 30 stores in one process each wrote 60 blobs of 1 MB at once, beside a
synced record every 20 ms. Three alternating runs on a loaded machine:

| Writers for each store | Time for all blobs | Slowest record sync | Threads |
|---|---|---|---|
| No limit | 0.88, 1.03, 1.76 s | 685, 729, 1,153 ms | 1,800 |
| 16 | 0.83, 0.86, 2.01 s | 160, 201, 269 ms | 515 |
| **4** | 1.09, 1.18, 2.83 s | 63, 90, 189 ms | 155 |

Four writers are somewhat slower for blobs, but a late vote costs a view change. With 10 KB blobs the limit made no
difference beyond the noise.

## What Pebble does differently than assumed

| Assumption | Fact | Consequence |
|---|---|---|
| A failed write returns an error | It calls `Fatalf` or panics, with locks held, sometimes on a background goroutine | Writes run on their own goroutine. The first failure is kept and releases every waiting caller |
| An empty synced batch syncs earlier ones | It is skipped | Each batch carries an empty `LogData` record |
| `FormatWALSyncChunks` detects corruption in the log | Not in a new database, whose first log is created before the format is raised. A test with one flipped bit lost confirmed records silently | `Open` flushes, which replaces that log |
| After that, every flipped bit is reported | 99 of 106 positions in a 105 KB log were. Pebble needs a later block that records the position as synced, and its count omits whole blocks, so large records weaken it | The rest return the store to an earlier state. A validator treats every start as a possible rollback, so this is tolerated and documented |
| `vfs.File.Write` leaves its argument alone | Its contract allows changes, and the in-memory version makes them under the race detector | Blobs use `WriteAt` |
| An idle database is idle | The default compaction scheduler polls every 100 ms | We accept the polling. The variant without it, which we used first, is a constructor for Pebble's tests and may change in any release |

## Segments and direct writes

The first round at 60 validators on one machine crashed a validator. Each delivery was its own file with two syncs, the
load average reached 3,900, and the processes together most likely ran out of threads (the start of the trace was lost).
Custody now writes one segment at a time, with all deliveries verified meanwhile, and keeps the round's shards in memory.

Writing and syncing 40 MB on a fresh virtual machine took 201-229 ms through the page cache and 48-57 ms with
`O_DIRECT` (`dd`, three runs), because fresh cache pages are faulted in from the hypervisor. On a machine with a warm
cache both took 28-39 ms. Blobs of 2 MiB or more are now written directly where the file system allows it.

## Corruption found while the records open

A validator that started on a damaged table once exited with "lock held by current process" instead of refilling. The probable
cause: a compaction reported the corruption while Pebble was opening, so the records were still locked when they were to be moved
aside. Such a failure now writes the corruption marker and restarts the process, as one at run time does. Marking after any failed
move was rejected, because another running validator may hold that lock. `TestCorruptionFoundWhileTheRecordsOpenIsRefilled`
confirms the cause: 20 overlapping tables make the first flush wait for a compaction, which reads the damaged one.
