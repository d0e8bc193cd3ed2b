# Erasure code, fingerprints and field kernels

## Problem

With plain loops, encoding a batch (20 rows of 250,000 elements to 60 shards) took 237 ms of one core and a fingerprint
67 ms. A workstation's masks take 30 ms, so the fingerprint would have been most of its work.

Figures are from one Zen 5 virtual CPU on a shared machine: best / median of 16 alternating runs, in milliseconds
(`go test ./internal/secagg/dispersal -bench . -cpu 1`). The worst runs were up to 6 times the median where 40 MB is allocated.

## Encode

| Option | AVX-512 | Portable |
|---|---|---|
| Lagrange matrix, plain loops | | 237 / 299 |
| Lagrange matrix, tuned `MultiplyAddVector` (256-bit) | 61 / 67 | 169 / 178 |
| Finite differences | **18 / 23** | **97 / 106** |

The evaluation points are consecutive integers, so 190 subtractions build a column's difference table and 19 more give
each parity element: 950 subtractions replace 800 multiplications. A subtraction is three instructions for 16 elements,
while `archsimd` has a widening multiplication only for four. The table is contiguous, so a step is one call on
overlapping slices.

Tiles of 128, 256, 512 and 1,024 columns gave medians of 26, 23, 25 and 24 ms; 256 stays. At one register a cycle the
subtractions would take 5 ms. They take about 10, and the rest is copying and clearing 40 MB of new memory. On 8 threads
Encode takes 4.2 to 4.6 ms, so I stopped there.

## The other operations

| Operation | Plain loops | Portable | AVX-512 |
|---|---|---|---|
| `FingerprintVector` | 67 / 70 | 15 / 16 | 3.5 / 4.1 |
| `MatchesFingerprint` | 5.4 / 5.6 | 3.7 / 3.8 | 0.48 / 0.52 |
| `Decode` from parity shards | 118 / 124 | 85 / 89 | 31 / 33 |
| `Decode` from the rows (skips zero factors) | 121 / 139 | 9.2 / 12 | 5.7 / 10 |
| `FindConsistent`, 19 errors | 0.16 / 0.16 | 0.14 / 0.15 | 0.13 / 0.14 |

A fingerprint expands its coefficients tile by tile into a pooled buffer and allocates 2 kB. Its 30 million products
need 1.6 ms at the rate below; most of the rest is loads, since the read of 20 MB does not overlap them. Decode runs once
a round (7 ms on 8 threads) and keeps the general matrix.

Kernels on 16 KiB, best GB/s of one operand:

| Kernel | Portable | AVX2 | AVX-512 | On 20 MB, widest kernel |
|---|---|---|---|---|
| Add | 12 | 85 | 152 | 20 |
| Dot product | 13 | 45 | 78 | 21 |
| `IsCanonical` | 26 | 208 | as AVX2 | 56 |
| `ReduceSigned` | 6.8 | 38 | 66 | 41 |

Whole vectors are bound by memory: `SumVectors` reads 40 updates at 17 GB/s on one thread and 67 to 75 GB/s on eight.

## Error location

With e ≤ f wrong fingerprints and k+f right ones there are at least k+2e values, so Berlekamp-Massey decodes each of
the t columns uniquely. Decoding one column is not enough, because an error can vanish in it; a test catches that
shortcut. The answer rests on a final comparison with the interpolated codeword, not on the locators.

## Padding

Fingerprints cover the padded rows, so a gateway alone cannot add nonzero padding. With a colluding member it can.
The shards are then still one codeword, `Decode` drops the padding, and what remains is a vector that the member could
have uploaded. `RepairShard` interpolates directly: `Decode` followed by `Encode` would zero the padding and make an
honest validator's shard sum look wrong.
