# A large state stalled the event loop, and could grow until no validator decoded it

**Found by** a model's trial of a padded snapshot, and by calculation ([bug-snapshot-size.md](bug-snapshot-size.md)).

## Cause

Each round copied the encodings of all studies into one snapshot, hashed it and wrote it to the records, on the event loop. With 480 MiB in 60 idle studies,
on three cores of a loaded machine, opening a round took 0.4 to 1.4 s and the write 0.6 to 1.1 s. The view timeout is 0.4 s. Pins and replaced
models also accumulated without a limit, and the decoder refuses an array of over 262,144 elements.

## Options

| Option | Result |
|---|---|
| Encode and write on a worker | Rejected on paper. The `round_open` entry needs the digest before the next block executes, and the disk still gets the whole state in each round |
| Lower the limits | Rejected. It takes from users what they were promised |
| **Split the snapshot into a head and two parts for each study** | Chosen. Studies were already immutable and encoded once, so they now keep their digest too |

The snapshot's digest is that of its parts' digests. A validator writes only the parts that have changed, in one batch, and reads them in one scan.
A peer's answer is split and hashed before any part is decoded. Without studies, and before protocol 6, a snapshot is one part, as before.

With 150,000 retained models in all studies, the ledger refuses a new study, model, pin or rollback by a vote.

## Result

Opening that round takes 0.43 ms (`BenchmarkOpenWithLargeStudies`), and it writes no study.

**Cost.** A validator that serves a snapshot with studies joins its parts once, on a worker, and holds that copy until its next snapshot.

**What remains.** The head is still encoded in each round. It has the workstations, the open proposals and an investigation, which do not grow with the
ledger's age. At 65,000 workstations, an investigation by 120 validators and 148 open proposals of the largest size, it is 460 MB by calculation.

## Tests

`node.TestRoundStoresNoStudyThatItHasNotChanged` failed first. `round.TestVotesCannotRetainModelsWithoutLimit`,
`round.TestDigestOfASnapshotCoversEachPart` and `FuzzSplitSnapshot` cover the new rules.
