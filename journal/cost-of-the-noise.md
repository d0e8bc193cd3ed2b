# The cost of the noise

## Problem

A round of 5 million parameters may cost 15% more with [noise](differential-privacy.md#cost) than under `exact`. With 16 workstations and one mask layer, it took 27 to 39% more CPU time.

## Method

`fedledger demo --model` ran 4 validators and 16 agents on 8 shared virtual CPUs of an Intel Xeon. The trainers copied prepared files. A figure is the mean of rounds 3 to 7, and CPU time is that of the
validators and agents. Variants alternated. The machine has no hardware counters.

The validators' time does not depend on the policy. `perf record` gave the agents' excess, in seconds for each round, where 15% is 1.15 s:

| Part | `workstation` | `patient` |
|---|---|---|
| Alias lookups | 1.16 | 1.21 |
| AES-CTR | 0.41 | 0.52 |
| Scalar rounding, less the vector one of `exact` | 0.14 | 0.16 |
| Loading the values twice | 0.05 | 0.10 |
| Kernel time and clearing, mostly for the F64 file of twice the size | 0.14 | 0.63 |

## Changes

All give the same bits as before, and tests compare each kernel with its portable loop or with `crypto/cipher`.

| Change | Own gain, in three runs |
|---|---|
| One 32-bit word for each column, so 16 KiB in place of 32; AVX2 compares, selects and adds, and leaves a tie to the portable loop | A sample: 16.8 to 19.7 ns of CPU time before, 11.1 to 11.8 after |
| F64 values are copied in one call | Not measured alone |
| AVX2 rounding | An element of a workstation: 20.5 to 22.4 ns before, 17.7 to 19.9 after |
| AES-256 with VAES, 16 blocks at a time | A sample: 9.0 to 11.4 ns of CPU time before, 6.6 to 8.6 after |
| Rejected: `ShiftAllRight` in the sampler | 115 to 128 ns, from [one SSE instruction](sse-transitions.md) |
| Rejected: the lookups in a pass of their own | 11.4 to 12.7 ns, so no gain |
| Rejected: VAES on counters that a scalar loop has stored, 8 blocks at a time | 9.0 to 10.3 ns |

The estimate for a sample's four draws was 3 to 5 ns. `archsimd` has no gather, so a draw still takes about 9 instructions.
`BenchmarkNoise` now takes 12.8 to 13.9 ns for an element, against 26.1 to 27.6 before and 5.6 without noise, in two runs.

## Rounds

| Code, load | Seconds | `exact` | `workstation` | `patient` | Means, against `exact` |
|---|---|---|---|---|---|
| Before, 86 to 134 | CPU | 7.58, 7.79, 7.94 | 9.92, 10.09, 9.93 | 9.85, 10.40, 9.74 | +28%, +29% |
| The first two changes, the same | CPU | The same runs | 9.19, 9.10, 9.13 | 9.31, 9.25, 8.59 | +18%, +16% |
| All, 29 to 50 | CPU | 7.37, 7.13, 7.22 | 7.92, 7.94, 8.14 | 8.45, 8.46, 8.28 | +10%, **+16%** |
| | Wall | 1.35, 1.30, 1.38 | 1.41, 1.41, 1.51 | 1.49, 1.53, 1.49 | +7%, +12% |
| All, rising from 19 to 141 | CPU | 7.53, 7.50, 7.96 | 7.85, 8.33, 9.11 | 8.52, 9.67, 9.11 | +10%, **+19%** |
| | Wall | 1.52, 1.43, 1.61 | 1.43, 1.47, 1.88 | 1.53, 2.01, 2.60 | +5%, +35% |

**The unit `patient` still misses the 15% in CPU time.** About 0.4 s of its excess is kernel time, such as for reading the F64 file into new memory. A reused buffer was not tried, because a held update keeps its file.
Without AVX2 the noise costs what it did. Two mask layers were not measured again.
