# The log as immutable segments

## Problem

All entries and hashes were Pebble records: 4 GB a month. With one month, a validator held 835 descriptors, a backup took 68 s,
`doctor` 58 s, a refill 520 s, and any statement or proof 79 s. One flipped bit moved all records aside, so a validator with a
disk that was 60% full never recovered. A workstation gained 52,560 files a year.

## Format

A segment holds 65,536 entries, and a tile 1,024. Both are subtrees of the log, so an index of tile roots and the frontier at the
start link a file to any checkpoint, and a proof decompresses one tile. The index is a skippable Zstandard frame, so the file stays
readable without this program. A contribution has 432 bytes, of which 128 are random:

| Compression, tiles of 1,024 | Bytes for each entry | µs for each entry |
|---|---|---|
| gzip | 151 | 8.9 |
| **Zstandard, fastest** | 142 | 1.6 |
| Zstandard, default, better and best | 150, 147, 153 | 4.5, 11, 56 |

We expected higher levels to be smaller. They probably pay for chance matches in hexadecimal text. Tiles of 256 or 4,096 entries
changed the size by under 1%. A binary encoding could save a tenth at most, and was not built.

## Validator

The records keep the tail, the index of rounds and the hashes above the segments. Sealing writes and decodes the file, then deletes
the records in one batch. The migration is the same step in a loop, so it has no state of its own. A month of log (3,892 MB) became
1,360 MB in 177 s under 23 kills at random times, and the disk's use peaked 109 MB above its start.

| Damage | Repair |
|---|---|
| A tile | The intact tiles return to the records, so only that tile is a gap. Discarding the file would lose the log if each validator had one bad tile in it |
| A segment's index | That segment is fetched |
| The records | They are moved aside. One answer of a peer proves the frontier after the last segment, and each index proves the one before it |

The test with a disk that is 60% full failed twice more after segments worked:

- The bit flipped before the migration had ended, so the corrupt records still held the log, and fetched entries went through Pebble
  at three times their size. A refill now writes whole segments directly, and corrupt tables are deleted once the new log holds each
  of their entries byte for byte. We did not measure these two changes separately.
- On a disk of 144 MB, Pebble's 18 MB of reserved space for each write-ahead log filled the rest. Without preallocation, a synced
  write of 8 KB took 0.50 ms instead of 0.41 ms (medians of 600, alternating), which a vote should not pay. Logs now reserve 1 MiB at a time.

The scrub's view holds tables open, and would keep the migration from freeing space, so the scrub waits for it.

## Backups

An incremental backup encrypts each segment by itself. A copy's name includes a hash of the root and the recipients. With plain names,
a changed key would give a new archive that it could not restore. Archives are kept by entry count, not by age, so that a wiped
validator's timer cannot displace the last good one.

## Auditor

The state at each segment's end is cached under that prefix's Merkle root. The obvious place, the copy, is wrong: a hospital that
hands over an export could forge the state and thereby its statement. It is in the user's cache directory (47 MB a month).
A query verifies what is new, replays the range that it needs without signatures, and proves that range's end against the checkpoint.
The times of all rounds are cached too, because a corrected clock can move earlier rounds into another period.

Totals for each segment would make a statement nearly free, but periods and such corrections do not follow segments. It still parses its month.

## Workstation

Old records become lines of one file. We dropped a planned index file: only `status` reads old records, and a lost index would have
shown credited rounds as absent.

## Measurements

Four validators on one machine at a load average of 35 to 90 on 32 cores, with 4 cores for each process and all data on tmpfs.
The synthetic logs have 2,280 signed contributions a round: 10.1 and 100.3 million entries in 1.41 and 14.09 GB, or 16.9 GB a year.
Each cell gives the median of three alternating runs and the slowest, then the median CPU time and bytes read.

| | 1 month | 10 months |
|---|---|---|
| Descriptors | 52 (53) | 52 (52) |
| Start after a kill | 0.05 (0.17) s, 0.07 s, 4 MB | 0.15 (0.17) s, 0.19 s, 15 MB |
| `doctor` | 0.22 (0.25) s, 0.30 s, 37 MB | 0.23 (0.25) s, 0.30 s, 37 MB |
| Encrypted backup with 5 new segments | 0.55 (0.57) s, 0.46 s, 96 MB | 0.57 (0.59) s, 0.50 s, 97 MB |
| A flipped bit in a segment, from the read that meets it | 1.09 (1.23) s, 1.8 s, 139 MB | 1.03 (1.10) s, 1.4 s, 123 MB |
| A flipped bit in the records, from the start | 1.16 (1.34) s, 1.3 s, 91 MB | 1.23 (1.79) s, 1.4 s, 93 MB |
| Statement of 29 days | 42.6 (43.1) s, 93 s, 1,380 MB | 40.0 (44.5) s, 89 s, 1,376 MB |
| Proof | 0.69 (0.76) s, 1.7 s, 51 MB | 0.68 (0.86) s, 1.7 s, 52 MB |

Starts took 0.04 to 0.17 s at both sizes. They follow the bytes read, probably those of the write-ahead log that the kill left.
With the same numbers of segments and rounds but empty entries, 15 starts each took 0.050 (0.107) and 0.039 (0.138) s.

What must read everything still grows (one run each): a first backup takes 3.6 and 34 s, `validator verify` 5.3 and 61 s, and a first
audit of 10 months 590 s. So does the time until the scrub reaches a bit that nobody reads. `doctor` stays constant only because it
no longer reads older segments.
