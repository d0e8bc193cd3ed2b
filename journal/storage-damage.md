# Damaged storage: batch markers, a view and quarantine

## Problem

One flipped bit in Pebble's MANIFEST dropped old records without an error. Pebble stops at the first invalid MANIFEST
record, as it must after a torn write, then replays the newest write-ahead log and deletes the tables that it does not
know. A test that damages each file of a store with 30 records lost records silently in 110 cases: 15 flipped bits and 15
truncations of the MANIFEST, the deletion of its marker file, and 79 cases in the last write-ahead log. Now there is none.
`ReadEntries` also returned the entries after a lost one under wrong indexes.

The simulator missed it because its store is in memory and loses only a suffix of the writes. The promise check wipes
and rolls back whole disks. The store's own tests flipped bits in tables and logs, but in no other file.

## Detection at start

| Option | Cost | Verdict |
|---|---|---|
| Verify the log against its checkpoint | About 6 s for each million entries, so a minute for each month of log | Too slow for a restart, and blind to other records. It is the scrub |
| Parse the MANIFEST strictly | Small | Cannot tell a truncation from a torn write, and misses a deleted log. Not built |
| **Each batch sets its marker and deletes the previous one** | Two small operations in each batch; one short scan at start | Any gap leaves a marker too many, or loses the first |

Markers cannot show that the latest batches are lost, so a file outside Pebble holds their count at each start, scrub and
stop. Such a store is a valid earlier state, which is worth more than an empty one, so the validator keeps it and warns.

The check opens the records read-only first, because opening them for writing destroys the evidence. Each start therefore
replays the write-ahead log twice. A synced write of 500 bytes to a memory file system took 16.5, 16.3 and 15.8 µs without
markers and 20.4, 21.8 and 17.7 µs with them, in alternating runs at a load average of 138.

## One view for scrub, doctor, backup and export

An operation on the running validator would have needed a second path for a stopped one. `store.View` serves both: it keeps
the immutable files open, copies the others into memory, and starts over if the MANIFEST changed meanwhile. It also reads
what the running store never reads again, such as the MANIFEST. A backup of a million entries (391 MB), check included,
took 5.8, 6.0 and 6.3 s and 113 MB of memory, at a load average of 76 on 32 cores.

Two assumptions were wrong:

- An unsynced write is not in the file at all, but in Pebble's buffer. The export of a paused validator never saw its last
  checkpoint. The store now syncs 100 ms after an unsynced write, unless another sync came first.
- A scan of all records need not read the blocks of deleted ones. The scrub validates each table's blocks instead.

## Repair

Salvaging the readable records would give a store with arbitrary gaps, a state that no test of the protocol covers. An empty
store is one that the simulator covers well. So corrupt records are moved aside whole and never deleted. The price is a
download of the whole log. If all validators are damaged at once, they stall until one restores a backup.

Gaps that version 1 has already made have no marker, and several validators may find theirs at the same upgrade. The scrub
discards only the affected entries there, so that validators with different gaps complete each other.

## Jobs that outlive a failed opening

In one run under the race detector, a validator of `TestEachKindOfDamagedFileIsReportedAndRefilled` reported a race, whose stacks
the test did not print. 60 further runs did not repeat it.

`TestFailedOpenLeavesNoBackgroundJob` fails the creation of the write-ahead log, and failed in 4 of 4 runs, with a race or a panic.
`pebble.Open` flushes the previous log, and the end of that flush starts the collection of table statistics and any compaction that
is due. If `Open` then fails, it closes its file cache under those jobs. So a full disk at start could end in a panic instead of its error.

| Option | Verdict |
|---|---|
| A compaction scheduler of our own | Our first suspect was the default scheduler's goroutine, which a failed `Open` leaves running. But the reported stacks were those of the statistics job, which no scheduler controls |
| No table statistics | Pebble needs them to compact deleted ranges early |
| **Flush in a first opening with both jobs disabled** | The second has nothing to flush, so its jobs start after the last step that can fail. 10 of 10 runs pass under the detector |

That this was the race of the first report is not shown: its stacks are lost, and that test injects no write error.
