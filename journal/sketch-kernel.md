# The sketch kernel

## Problem

An answer needs the sketches of about 60 vectors of 5,000,000 elements: one mask for each credited neighbor, and the update.
The budget for the whole answer is 2 core-seconds. Row by row, that is 60 × 5,000,000 × 64 = 19 billion multiply-adds. The
prototype's scalar kernel took 27 ms a vector, or 1.6 s for 60, before any mask was expanded.

## Design

Five rows of a column have only 243 patterns. The kernel adds each element to the bucket of its pattern in each of 13 tables, and
combines the buckets into rows once. A bucket holds the same element of 16 vectors, which is one cache line and one AVX-512
register. An answer thus makes 4 × 13 × 5,000,000 = 260 million vector additions. A table has 16 KiB and stays in the L1
cache. The addresses depend only on the public matrix.

At one 64-byte store a cycle and 3 GHz, the additions would take 0.09 s. They take about 0.5 s.

## Kernels

`BenchmarkComputeSketches`, 60 masks of 5,000,000 elements with their expansion, on one core of a shared AMD EPYC. Wall time:

| Bucket addition | Seconds | Load average |
|---|---|---|
| The generic vector addition, without SIMD | 5.1 | 13 |
| A portable kernel for buckets | 6.5 | 86 |
| AVX2 | 1.0 to 1.2 | 15 |
| AVX-512 | 1.04 | 86 |

The loads differ, so the first two rows do not rank the portable versions.

## What did not help

The profile of the AVX-512 version had 50% in the additions, 20% in interleaving the 16 vectors, and 12% in computing bucket
indexes. Each part got one attempt. These are CPU seconds of the process, from nine alternating runs at load average 50:

| Version | Minimum | Median | Maximum |
|---|---|---|---|
| Unchanged, three series | 0.77 to 0.82 | 0.89 to 1.19 | 1.30 to 2.03 |
| A: eight bucket indexes in one load | 0.74 | 1.21 | 1.71 |
| B: four vectors interleaved in one pass, two series | 0.73 to 0.74 | 0.87 to 0.95 | 1.13 to 1.83 |
| A and B | 0.70 | 0.99 | 1.37 |
| B and C: indexes in blocks of 512 columns, two series | 0.78 to 0.83 | 0.98 to 1.18 | 1.27 to 1.29 |
| A, B and C | 0.70 | 0.78 | 1.43 |

The guess behind A was that each store's address waited for a load that followed the previous store. The additions kept their
share of the profile, so that guess was wrong. No minimum fell by more than 15%, and the median of the unchanged code moved by more
than that between series. None of the three was kept. B is the one to try again on an idle machine.

## Result

`BenchmarkAnswer` includes the key agreements, commitments and proof, and reports CPU time:

| Build | Parameters | Core-seconds | Load average |
|---|---|---|---|
| AVX-512 | 20,000 | 0.06 to 0.08 | 50 |
| AVX-512 | 5,000,000 | 1.2 to 1.5 | 50 |
| Without SIMD | 5,000,000 | 4.0 to 6.4 | 200 |

A build without SIMD, which includes every arm64 build, misses the budget by a factor of 2 to 3 on this machine.

## Second attempt

Slow answers had made honest hospitals overdue ([investigations-with-answers.md](investigations-with-answers.md#the-deadline-for-answers)). This time each inner loop was timed alone,
as the minimum of 1,500 tiles, which is stable under load. The machine is a Zen 5 at 2.6 GHz, with all its virtual CPUs busy.

**Roofline.** 260 million bucket additions need one 64-byte store each: 0.10 s on a whole core, and 0.20 s if two threads share it. The
masks add 0.04 s and the curve operations 0.07 s, so an answer needs 0.21 to 0.31 s. Without SIMD there are 3.9 billion 8-byte
stores, at two a cycle: 0.75 s. Byte planes need 2.4 billion instructions, because `archsimd` has `VPMADDUBSW` but no `VPDPBUSD`.

| Inner loop, scaled to one answer | Seconds, three runs |
|---|---|
| AVX-512, one table in each pass (before) | 0.34 to 0.37 |
| The same, unrolled 8 times | 0.28 |
| Unrolled, with indexes that never collide | 0.25 to 0.29 |
| 2, 4 and **13** tables in each pass | 0.26 to 0.27; 0.21 to 0.25; 0.22 to 0.25 |
| Byte planes, without their transposition | 0.69 to 0.70 |
| Portable, 64-bit sums, 4 lanes, one table in each pass | 1.08 to 1.12 |
| The same with **13** tables | 0.81 to 1.11 |

So keeping one table in the L1 cache was the wrong aim, and collisions, the next guess, cost little. The fewest instructions for each
store win. The vectors are now also transposed in registers, and a column's 13 indexes come from two loads.

`BenchmarkAnswer` at 5,000,000 parameters, core-seconds, in two series of three alternating runs:

| Kernel | Load average | Before | New loops | And one group of vectors at a time |
|---|---|---|---|---|
| AVX-512 | 89 to 122 | 0.76 to 0.87 | 0.49 to 0.78 | 0.50 to 0.79 |
| | 29 to 40 | 1.00 to 1.33 | 0.63 to 0.81 | 0.55 to 0.83 |
| AVX2 | 89 to 122 | 0.79 to 1.14 | 0.49 to 0.75 | 0.50 to 0.89 |
| | 29 to 40 | 1.05 to 2.08 | 0.60 to 1.26 | 0.65 to 1.08 |
| Portable | 89 to 122 | 4.07 to 4.68 | 1.84 to 2.10 | 1.80 to 2.41 |
| | 29 to 40 | 4.90 to 7.07 | 2.86 to 4.13 | 2.25 to 2.71 |

The last step reduces the working set from 1.5 MB to 0.5 MB. It shows a gain only in the last row. The portable build still misses
its budget of 2 core-seconds in five runs of six. A third of its time is mask expansion, which reduces each mask on its own.
