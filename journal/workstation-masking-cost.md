# The workstation's CPU from trained model to receipt

## Problem

The budget is 0.15 core-seconds at 5,000,000 parameters, and a machine that simulates 2,400 workstations cannot afford
a second 20 MB buffer for each.

## Measurements

`BenchmarkRound` in `workstation` (60 masks, TLS on loopback, `-cpu 1`), from the labels of a CPU profile. The machine was
an AMD EPYC with a load average of several hundred from other work, so the runs vary.

| Step | `GOEXPERIMENT=simd`, three runs | Portable, one run |
|---|---|---|
| Opening and check-in | 7, 7, 8 ms | 8 ms |
| Roster, encoding, masking, upload, countersignature, receipt | 71, 91, 83 ms | 392 ms |

Of the 83 ms, mask expansion took 41, TLS 9, encoding 8 and the two BLAKE3 passes 8. The portable build misses the budget.

## Masking in chunks

The update is masked in place, 256 KiB at a time, when a writer first needs the chunk. I expected a CPU gain from hashing
each chunk while it is in the L2 cache. `BenchmarkMask` in `internal/client/submission` shows none above the noise:

| Variant | Seven alternating runs, ms |
|---|---|
| Chunks | 51, 58, 57, 50, 68, 67, 66 |
| Whole passes | 60, 44, 56, 50, 71, 70, 69 |

Mask expansion dominates and is not bound by memory. Chunks stay because the upload overlaps the masking, and because an
update that is refused at `BeginUpload` is never masked.

## Recognizing a repeat

Hashing the encoded integers fails: their scale depends on the roster's total sample count, so the same trained model
encodes differently in the next round. Hashing the file fails on a timestamp in its metadata. The client hashes the
averaged tensors in manifest order, which is one of the two BLAKE3 passes. It saves the digest before masking, and asks
the ledger whether that round summed the update only when a later round has the same model.

## Checkpoints

A workstation opens one checkpoint for each of the opening, the roster, the receipt and the result. `note.Open` verifies
signatures singly, so it only parses here, and the 40 signatures go into one batch: 1.3 to 1.9 ms. Verifying each under
both ZIP-215 and `crypto/ed25519` takes 6.6 ms, so only a validator that adopts a peer's checkpoint does that. A
checkpoint holds exactly a quorum of signatures, since every further one would cost every client.

## The passes before masking

| Change | Own gain |
|---|---|
| The range check uses AVX2 | 2.5 to 0.5 ms for 20 MB on Zen 5 |
| `ReduceSigned` for AVX2 is unrolled | 17 to 30 GB/s on Zen 5 |
| xxHash replaces BLAKE3 for recognizing a repeat | Not timed alone; that BLAKE3 pass was 9 of the runner's 360 core-seconds |

Any deterministic function recognizes every repeat. A collision refuses a fresh update, with probability 2⁻⁶⁴ unless the
workstation's own trainer seeks one, so a checksum suffices. Its value is hashed with the ledger ID before it is stored.

Together they took the runner at full size on Zen 3 from 399-423 to 364-394 core-seconds. `BenchmarkRound` on a loaded
Zen 5 went from 92-95 to 83-94 ms, and stayed at 480-495 ms without SIMD.
