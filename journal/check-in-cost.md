# The CPU of check-in, and vector curve arithmetic that lost

## Problem

The targets were half of check-in's CPU, and a `full-count` round in 0.65 of the time of ca54d32. Both were missed. A
profile of one round on a loaded Zen 5 machine had 190 core-seconds:

| Core-seconds | Check-in | Ingest | Close |
|---|---|---|---|
| HPKE | 19 | | |
| Commitments: making, evaluating and checking | 12 | | 1 |
| Diffie-Hellman for masks | | 8 | 15 |
| Signatures | 13 | 16 | 1 |
| Acknowledgements of the transport | 5 | 6 | 2 |
| Go's scheduler and its monitor thread | 7 | 8 | 3 |
| All | 84 | 73 | 34 |

## Result

Three alternating runs of two rounds on an otherwise idle machine of 32 Zen 3 cores, with a 6 s upload deadline. The new
commit also has all other changes since the release, among them another sealing rule.

| `full-count` | ca54d32 | e72b4ad | Ratio of medians |
|---|---|---|---|
| `round_s` | 7.8, 8.0; 8.8, 8.0; 7.3, 7.3 | 7.1, 7.8 (investigated); 7.3, 7.1; 6.6, 6.4 | 0.90 |
| `check_in_s` | 3.5 to 4.0 | 2.7 to 3.3 | 0.82 |
| Core-seconds | 201 to 246 | 179 to 213 | 0.91 |

Each change alone, in milliseconds, over three alternating runs on one core of the loaded machine:

| Change | Benchmark | Before | After |
|---|---|---|---|
| One ephemeral key, edwards25519 share keys and `curve25519-voi` | `NewDeal` | 8.2 to 10.2 | 3.9 |
| The same | `OpenShares` | 484 to 701 | 372 to 468 |
| That library for a workstation's pair seeds | `ListMaskTerms/equal` | 6.5 to 8.3 | 3.4 to 4.2 |
| One inversion for all of a member's edges to dropouts | `ListUnmaskTerms/skewed-5%` | 515 to 645 | 341 to 517 |
| The same, with fewer such edges: no gain above the noise | `ListUnmaskTerms/equal-5%` | 353 to 433 | 345 to 429 |
| A counting sort of the roster, at 24,000 members | `NewGraphAndListNeighbors` | 2.4 to 2.7 | 1.7 to 2.0 |

The price is an encryption scheme that is not HPKE, whose API cannot reuse an ephemeral key
([argument](../docs/share-encryption.md)), and a second code path for the P-256 keys of upgraded ledgers.

## What lost: 16 points at once

Commit a74c58f has a package `secagg/curve` with one point in each SIMD lane. Go 1.26 offers no 512-bit widening multiplication,
so a field element is 12 floats and products use fused multiply-add. Microseconds of CPU with 32 busy threads on Zen 5, two runs:

| | `filippo.io/edwards25519` | P-256 | `curve25519-voi` | AVX2 lanes | AVX-512 lanes |
|---|---|---|---|---|---|
| One key agreement | 102 to 108 | 89 to 90 | 58 to 64 | 72 to 74 | 43 to 49 |
| One polynomial of 20 points, with hints | 56 to 59 | | | 37 to 38 | 23 to 24 |
| Without hints | 190 to 198 | | | 107 to 127 | 73 to 74 |

- **Wrong guess: a factor of 4.** The first kernel gained nothing. The compiler gives multiply-add 15 registers and spills
  to an unaligned stack. Products by column in an aligned workspace reached a factor of 2.9 on one thread.
- **One thread misled.** In a round the gain on pair seeds was a factor of 1.5, presumably because both threads of a core
  then compete for its vector units and first-level cache.
- On Zen 3 the round took 6.8 to 8.0 s, against 7.5 to 8.1 s for ca54d32 (and 20 s in that machine's first round).
  `close_s` rose from 1.6–1.8 to 1.7–2.3 s, because the lanes had replaced the shared doublings of unmasking.

The best combination would save an estimated 2 to 4% of a round over the library, for 700 lines of field arithmetic on secrets.

## What lost: delayed acknowledgements and timer slack

Commit 3b713a7 on 32 idle Zen 3 cores: three alternating runs of one `full-count` round, with a 5 s upload deadline. All variants
became faster as the machine warmed up, so compare the runs at the same position.

| Variant | `round_s` | Core-seconds |
|---|---|---|
| Unchanged | 7.66, 7.04, 6.83 | 214, 193, 191 |
| Every acknowledgement delayed by 250 ms | 7.21, 6.71, 6.78 | 200, 191, 191 |
| Linux timer slack of 1 ms instead of 50 µs | 7.02, 6.40, 7.13 | 196, 181, 178 |
| Both | 6.46, 6.44, 5.89 | 182, 182, 172 |

- **Acknowledgements.** The estimate was up to 10 core-seconds. Apart from the machine's first run, the gain is −1 to 14, with a
  median of 2. Three more pairs of two-round runs had medians of 7.09 s without the delay and 7.15 s with it, not counting investigated
  rounds. The delay also has a cost: after a stall, a new handshake could finish before the old connection's heartbeat arrives,
  which restarts a large transfer ([peer-links.md](peer-links.md)).
- **Timer slack** (`echo 1000000 > /proc/self/timerslack_ns` in the runner's shell) saved 5 to 10% of the CPU in all six pairs,
  presumably wake-ups of the monitor threads of 61 Go runtimes. It is a setting of the host that should help ca54d32 as well, and a hospital
  runs one validator on a machine. So the runner does not set it, and no published figure uses it.
- **Pacing** has no part in these rounds: a peer at a loopback address is neither paced nor probed.

## Estimated and left out

| Option | Core-seconds | Why not |
|---|---|---|
| One Pedersen commitment for both secrets | About 0 | Each validator would verify two proofs that the mask public key is its first component, which costs what the second polynomial does |
| Hash-based verifiable sharing | 10 | To identify a liar, recovery needs a Merkle path for each share or 3,840 more bytes in each check-in |
| Symmetric keys kept between rounds | 10, from the second round | A workstation's stolen state would open its later shares |
| Verification by q validators only | 7 | Slower with any fault, and recovery loses its slack |
| Evaluation points from −30 to 30 | 1 | Too little for a change of format |
| A roster that a workstation reads in part | | Not tried. At 24,000 members it downloads and hashes 912 KB, beside 40 MB of model and update |

No remaining item has a tenth of the round. Reaching 0.65 needs validators to share the unmasking key agreements as they
share the expansion of masks, and certificates that are cheaper than 40 signatures.
