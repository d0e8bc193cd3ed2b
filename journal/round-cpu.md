# The processor time of a round with a small model

These are three passes over the profile of `full-count`. The second replaced the first one's library for Diffie-Hellman,
and the third replaced the second one's delayed acknowledgements and evaluation points.
[sealing-rule.md](sealing-rule.md) replaced the pause before sealing.

- [Where a round with a small model spends its CPU](#where-a-round-with-a-small-model-spends-its-cpu)
- [The CPU of check-in, and vector curve arithmetic that lost](#the-cpu-of-check-in-and-vector-curve-arithmetic-that-lost)
- [The processor time of a small round, by purpose](#the-processor-time-of-a-small-round-by-purpose)

## Where a round with a small model spends its CPU

### Problem

`full-count` (60 validators, 2,400 workstations, 50,000 parameters) took 11.3 s on one 32-core Zen 5 machine, against a
target of 6 s. All cores were busy, so the time is the 320 core-seconds of the round. Go's own profiles had hidden the
kernel and the runner; `perf record -a -g` over all 61 processes gave:

| Core-seconds | Validators | Workstations |
|---|---|---|
| Decompressing commitments | 33 | |
| Evaluating and checking them; making them | 15 | 3 |
| HPKE | 13 | 16 |
| Signatures: certificates; workstations'; votes and checkpoints | 24; 12; 10 | 22 |
| Diffie-Hellman | 19 | 11 |
| Sockets, scheduler and disk | 60 | 8 |
| Page faults, `madvise` and garbage collection (partly inside the rows above) | 11 | 20 |

### Changes

One round each, three alternating runs, each row on top of the one before. Other jobs shared the machine and its host,
most of all in the first run, so the third run is the best guide to one change's gain.

| Change | `round_s` | Core-seconds |
|---|---|---|
| None | 19.3, 13.4, 11.3 | 451, 379, 323 |
| Hints for commitments ([share-escrow.md](share-escrow.md)) | 18.9, 10.3, 9.7 | 455, 294, 270 |
| `curve25519-voi` for signatures | 11.3, 9.7, 10.3 | 303, 278, 284 |
| A longer pause before sealing ([sealing-rule.md](sealing-rule.md#when-a-gateway-seals)); note verifiers derived once | 10.9, 9.1, 8.5 | 283, 257, 237 |
| Resident memory for small objects | 7.8, 7.9, 6.6 | 218, 224, 196 |

- **Signatures.** These rounds do not resolve the gain. In the profile, signature checks fell from 63 to 43
  core-seconds. Alone, a batch of 40 takes 1.31 ms with `ed25519consensus`, 1.05 ms with `curve25519-voi`, and 0.80 ms with
  its cache of decompressed keys; one signature takes 64 µs with `crypto/ed25519` and 37 µs with the cache. The library's
  last release is from 2023, which is why we had passed it over. It and `ed25519consensus` gave equal verdicts on 29,832
  edge-case signatures and 720 batches, with and without AVX2. Checkpoints that we serve still pass `crypto/ed25519`.
  The simulated workstations of one process share the key cache, as one real workstation would across rounds.
- **Memory.** The largest single gain, and the one that we had not expected. A validator's first round faulted in its
  128 MiB of slack page by page, and the runner collected garbage repeatedly while `madvise` returned pages that
  it needed again at once. A validator now touches the slack at its start, and the runner reserves 2 MiB for each
  workstation. The runner's part, about 24 of the 41 core-seconds, speeds up the benchmark and not a hospital.
  Peak memory rose from 14 to 18 GB.

### Tried or estimated, and left out

| Option | Gain in core-seconds | Why not |
|---|---|---|
| `GOMAXPROCS` 2 instead of 4 for each validator | None measured (178 and 184 against 184 and 185) | |
| One Pedersen commitment for both secrets | About 9, estimated | Recovery needs a proof to identify a liar |
| Deferring the shares that a quorum has already acknowledged | About 9, estimated | Helps only when validators share cores, and weakens recovery for that time |
| Checkpoint signatures only to the gateways that wait for them | About 6, estimated | A receipt after a failover would wait for a retry |
| Doubling tables for unmasking, built before the close | About 7, estimated | 90 MB a validator, for 14 ms on 8 cores |
| `curve25519-voi` for Diffie-Hellman | About 3 (38 against 58 µs) | A second point type in `mask` |

What remains is flat: no function has more than 8% of a round.

## The CPU of check-in, and vector curve arithmetic that lost

### Problem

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

### Result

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

### What lost: 16 points at once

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

### What lost: delayed acknowledgements and timer slack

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

### Estimated and left out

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

## The processor time of a small round, by purpose

### Problem

`full-count` took 0.87 of the time of ca54d32 on one 32-core machine, against a target of 0.65, and its profile by function was
flat (["The CPU of check-in, and vector curve arithmetic that lost"](#the-cpu-of-check-in-and-vector-curve-arithmetic-that-lost)). Grouped by purpose it is not. The counts below come from temporary counters and the
protocol, and the times from `perf record -g` of all 61 processes, on a loaded Zen 5 machine where a round took 191 core-seconds.

| Purpose | Count in a round | Core-seconds |
|---|---|---|
| Key agreements: encrypting shares; opening them; neighbors | 144,000; 144,000; 135,000 | 6.3; 6.7; 5.5 |
| Commitments: making; checking shares against them | 96,000; 5,760,000 points | 1.1; 11.9 |
| Workstations' signatures, checked by every validator | 281,000 | 5.8 |
| Acknowledgements in certificates, checked by every validator | About 430,000 | 9.5 |
| Checkpoint signatures, checked by workstations; by validators | 283,000; about 30,000 | 6.4; 1.6 |
| Recovery of the secrets | 144,000 | 3.1 |
| **The same pair seeds of dropouts on every validator** | 410,000 | 16.2 |
| **Heartbeats that acknowledge peers' messages** | 243,000 for 320,000 messages | 11 |
| **Go's monitor thread; its scheduler** | | 10.1; 8.7 |
| **Pebble** | 600 MB, written up to three times | 10.6 |
| **Hashing statements** | About 2,000,000 | 6.0 |
| Decoding CBOR; custody's files; garbage collection | | 5.1; 3.1; 2.6 |
| TLS handshakes of workstations | 2,400, in the first round only | About 2 |

The first six rows and a third of the seventh are what this protocol needs with these libraries: 63 core-seconds, or 2.0 s on
32 cores. That is the roofline. The rows in bold were avoidable.

### Result

Three alternating runs of three rounds on 32 otherwise idle Zen 3 cores, with a 6 s upload deadline and one sampled investigation
in 1,000 rounds. An independent program checked each run. The new code also has all other changes since the release. Semicolons separate runs.

| | ca54d32 | With the changes below |
|---|---|---|
| `full-count`, `round_s` | 7.91, 7.86, 7.40; 7.67, 7.93, 7.74; 8.17, 7.76, 7.18 | 5.46, 5.58, 5.09; 5.69, 5.30, 4.90; 5.68, 5.35, 4.89 |
| Its `check_in_s` | 3.28 to 3.90 | 2.26 to 2.77 |
| Its core-seconds | 206 to 235 | 141 to 169 |
| `skewed`, `check_in_s` (deadlines of 8 and 16 s) | Not run | 2.99, 3.03; 2.85, 3.07; 2.93, 2.89 |

The ratio is 0.69 for the medians and 0.70 for the worst rounds, so **0.65 is still missed**, as is 3 s for the worst round of `skewed`.

A repetition with 7946828 met a busy host. Only its third pair is comparable, and gives 0.70 again.

| Pair | Wait for the host's cores | ca54d32 | 7946828 | Its `check_in_s` of `two-giants`, which passed |
|---|---|---|---|---|
| 1 | 683; 188 s | 16.65, 14.33, 20.02, and failed its check | 7.42, 6.84, 6.33 | 3.70, 3.73 |
| 2 | 217; 78 s | 11.50, 10.36, 9.35 | 6.67, 6.83, 5.89 | 3.22, 3.28 |
| 3 | 1 s; not known | 7.92, 7.41, 7.32 | 5.57, 5.20, 4.94 | 2.80, 3.10 |

### Changes

| Change | Its own gain | Cost |
|---|---|---|
| Each validator derives a third of the pair seeds, and trusts f+1 equal digests | 410,000 seeds became 163,000 to 186,000; 16.2 core-seconds became 7.4 | One broadcast of 4 KB, and a wait of at most the time of that third |
| Raw system calls on sockets | Not timed alone. The monitor thread fell only from 5.3% to 4.4% of the samples, in profiles at different loads | 80 lines for Linux |
| `Domain.Hash` without reflection | 957 ns became 359 for one statement | A second encoder of three CBOR types, with a comparison test |
| These three together | `round_s` 7.80, 7.70; 7.15, 7.10; 8.37, 8.31 became 6.52, 6.63; 6.13, 6.58; 6.57, 7.02. The old code ran first each time, which may overstate the gain | |
| Heartbeats at multiples of 500 ms | Then 6.19, 6.61; 6.21, 6.12; 6.11, 6.36, and 4 to 15 core-seconds less. That trial delayed those of large frames too | A silent connection is replaced after 1.7 s instead of 1.2 |
| Pebble flushes when idle, has a larger memtable and compacts later | Not timed alone. `close_s` of round 2 exceeded that of round 1 by 0.24 to 0.78 s before, and by 0.07 s at most after | 8 MiB more for each memtable. The work is moved to the idle time before a deadline, not removed |
| After a block of batches, only its gateways get checkpoint signatures at once | Not timed alone. It affects about 10 of the 12 heads of a round | Another validator proves a credit up to 0.5 s later |
| Evaluation points ±1 to ±30 | `BenchmarkOpenShares`: 305, 306, 297 ms became 282, 284, 276 | None |

An earlier trial of delayed heartbeats had gained almost nothing. It waited 250 ms from each message, and a link carries only a few
messages a second, so it merged few and woke the process as often.

### Why the worst round was 25% above the median

- **The host.** The slow run had waited 65 s for the host's cores. Here the same binaries took 7.1 s in a run that waited 4 s, 7.7 s with
  23 s, and 8.3 s with 54 s, and their core-seconds rose in step.
- **Pebble**, probably: its second flush and first large compaction fall into the close of round 2 on all 60 validators, which share a disk.

### What lost: one signature for many acknowledgements

Commit b7aec60 signs a Merkle root over the deliveries of one sync, and caches verified signatures. A sync holds 2.5 deliveries with 60
validators and 5.7 with 100, so the estimate was 2% and 13% of the processor time.

| | Without | With |
|---|---|---|
| `full-count`, nine rounds: `round_s`; core-seconds | 5.15 to 6.10, median 5.78; 167 | 5.10 to 5.96, median 5.65; 166 |
| Its ordered bytes | 9.7 MB | 10.1 MB |
| 100 validators: `check_in_s` | 27.6, 27.8 | 24.4, 30.8 |

That is no gain above the noise, so the next commit reverts it.

### Estimated and left out

| Option | Core-seconds | Why not |
|---|---|---|
| Workstations check f+1 signatures of a checkpoint instead of q | 3 | It weakens the evidence beyond the fault limit |
| Only some validators order their recovery messages at first | 3 | A timeout in every close with a faulty validator |
| One appended file for custody | 2 | A new kind of file for recovery, scrubbing and backups |
| No new check-in group while one is in flight | 10% with 100 validators | A stalled ledger would push a large hospital's shares into the grace period |

### The roster at 24,000 workstations

`BenchmarkRoster` in `client/submission`, one run on an idle Zen 3 core:

| Members | Bytes | Hashing, decoding and validation | Neighbors |
|---|---|---|---|
| 2,400 | 91 KB | 0.11 ms | 0.06 ms |
| 24,000 | 912 KB | 1.06 ms | 0.51 ms |

The linear part is 1.6 ms of a workstation's 190 ms, and 2% of its bytes. Merkle proofs of its 59 neighbors would save about 1 ms, cost
its validator 0.5 ms to find them, and change what every mask and investigation is bound to. Neighbors in constant time need a
permutation with random access, and a new argument for the graph. Neither was built, so the work stays linear.

### 100 validators and 10,000 workstations on one machine

`hundred-hospitals` with 50,000 parameters admitted all 10,000 workstations in each of three runs with a 30 s deadline. `check_in_s` was
33.1, 27.6 and 27.8, at about 860 core-seconds in the last two, which had no uploads.

**The rest of the round fails on one machine.** The first run had an upload deadline of 25 s instead of 60, and credited only 6,121 of about
9,500. A fourth run, of 7946828 with 60 s on a busy host, had its roster after 28 s and was stopped in the recovery phase, 170 s after its start.
Its workstations reported a slow validator and tried another 5,128 times. That probably multiplies the load; it was not diagnosed further.

On a loaded machine, each of the 9,900 links carried about five messages a second of status, retransmission, ping and inventory during
check-in, and a gateway formed 6.5 groups. Both grow with the length of the phase, so overload feeds itself. Separate machines
do not share that cost.
