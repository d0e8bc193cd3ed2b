# `full-count` had become a third slower than the last release

## Problem

Three alternating runs of three rounds on 32 idle AMD EPYC cores. Ranges are of nine rounds, and each pair of rows had its own machine.

| Commit | Each run's median `round_s` | `close_s` | Core-seconds | The runner's | The busiest validator's |
|---|---|---|---|---|---|
| 1aee754 | 9.27, 8.72, 7.74 | 1.45 to 2.14 | 213 to 268 | 51 to 66 | 3.0 to 3.6 |
| 754a0629, before | 11.72, 11.59, 10.28 | 1.86 to 2.27 | 278 to 320 | 82 to 107 | 3.5 to 4.1 |
| 1aee754 | 8.15, 7.94, 7.45 | 1.40 to 1.89 | 220 to 254 | 51 to 61 | 3.0 to 3.5 |
| ac1dbc39, after | 7.90, 7.77, 8.23 | 1.75 to 2.04 | 212 to 247 | 41 to 51 | 3.1 to 3.4 |
| 1aee754 | 8.03, 7.24, 7.38 | 1.37 to 1.84 | 208 to 255 | 49 to 60 | 2.8 to 3.6 |
| 50cc0d14, a repetition | 7.62, 7.59, 7.72 | 1.65 to 1.97 | 213 to 238 | 41 to 51 | 3.0 to 3.3 |

The ratio of the medians went from 1.33 to 0.99 and 1.03, both within the release's range. **The close is still 0.3 s slower.** Profiles of both versions showed four causes:

- Protocol 5 gives each workstation 16 [neighbors in its own hospital](connectivity-rule.md), beside 59 others. That is 27% more key agreements in masking and unmasking, and it stays.
- The runner had lost its reserve of 2 MiB for each workstation, which took 48 GB at 24,000.
- A stripe became a range of [columns](column-blocks.md). Here it has 20 rows of 192 elements, and each row is expanded in whole pages of 1,024.
- Several checks of quorums read the clock once for each peer, in every update of the node.

## Changes

Core-seconds of the changed function, in CPU profiles of one round of 60 hospitals of 24 on 8 shared Xeon cores. One run each; unchanged functions varied by up to 17%.

| Change | Function | Before | After | Cost |
|---|---|---|---|---|
| A table of multiples for each share key | `encryptShares` | 5.7 | 2.1 | 40 KiB a validator. A real workstation gains from its second round, and the runner's share the tables. `BenchmarkNewDeal` takes 2.1 to 2.3 ms, and 4.3 to 4.6 at 1aee754 |
| `curve25519-voi` with the rules of `crypto/ed25519` | `VerifyTextStrict`, in workstations; in validators | 5.6; 3.2 | 3.6; 1.4 | A test compares both libraries on 1,960 edge cases |
| A committee's note verifiers are reused | `newNoteVerifier` | 1.5 | Below 0.1 | None |
| One reading of the clock | `IsHeardByQuorum`; `listDeadlines` | 2.9; 1.0 | 0.7; 0.6 | None |
| A short vector's masks are expanded once | `AddToParallel` | 8.7 | 6.4 | 1aee754 took 2.9 |
| The runner's reserve, of at most 5 GiB | Its collector | 2.5 | 0.1 | That memory. **It speeds up the benchmark and no hospital**, and 1aee754 has it too |

The runner's time halved on 32 cores, and fell by a fifth on 8. The reserve probably gains more with more threads; it was not timed alone there.

## Roofline

The counts are those of a whole round, and the costs are from the same profiles.

| Work | Count | µs each | Core-seconds |
|---|---|---|---|
| Key agreements with neighbors, and to open shares | 324,000 | 82 | 27 |
| Those that encrypt shares | 144,000 | 24 | 3 |
| Pair seeds of dropouts, on every validator | 511,000 | 55 | 28 |
| Signatures in batches | About 1,000,000 | 27 | 27 |
| Commitments | 5,760,000 | 2.3 | 13 |
| Strict signatures of receipts | 91,000 | 66 | 6 |

That is 104 core-seconds, or 3.3 s on 32 such cores.

## Estimated and left out

| Option | Core-seconds | Why not |
|---|---|---|
| [Shared pair seeds](shared-unmasking.md#the-shared-pair-seeds-are-deleted) | 18 | They gain nothing on separate machines |
| One batch for several certificates, with one term for each key | 8 | Payloads would wait for each other |
| Only the strict check for a receipt | 2 | A second path through the verification of proofs |
| The former slack of 128 MiB for a small heap | 3 | 60 MB for each validator |

## Not solved

- **`members-count`.** In a copy with 100 hospitals on 8 shared cores, the busiest validator took 3.3 and 3.1 core-seconds a round after these changes, and 3.1 and 2.6 at 1aee754. The full scenario was not run again.
  The profile is flat: system calls 14%, signatures in batches 12%, pair seeds 11% and opening shares 9%. The new version verified 70% more quorum certificates in that pair of runs,
  but executed fewer than half as many blocks in the next, so that is the machine's load. At full size the cryptography takes about 2.2 core-seconds, by the costs above.
- **The first round of `full-size`** took 11.3 s against 6.1 on 60 machines, and one machine does not reproduce that. With 4 hospitals of 40 the rounds took 6.2, 5.9 and 5.8 s.
  With 10 of 4 on emulated links of 1 Gbit/s they took 4.8, 4.2 and 4.1 s, and then 4.2, 4.0 and 4.9 s. New TCP connections and the first use of a virtual machine's memory remain untested guesses.
