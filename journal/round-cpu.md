# The processor time of a small round, by purpose

## Problem

`full-count` took 0.87 of the time of ca54d32 on one 32-core machine, against a target of 0.65, and its profile by function was
flat ([check-in-cost.md](check-in-cost.md)). Grouped by purpose it is not. The counts below come from temporary counters and the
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

## Result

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

## Changes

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

## Why the worst round was 25% above the median

- **The host.** The slow run had waited 65 s for the host's cores. Here the same binaries took 7.1 s in a run that waited 4 s, 7.7 s with
  23 s, and 8.3 s with 54 s, and their core-seconds rose in step.
- **Pebble**, probably: its second flush and first large compaction fall into the close of round 2 on all 60 validators, which share a disk.

## What lost: one signature for many acknowledgements

Commit b7aec60 signs a Merkle root over the deliveries of one sync, and caches verified signatures. A sync holds 2.5 deliveries with 60
validators and 5.7 with 100, so the estimate was 2% and 13% of the processor time.

| | Without | With |
|---|---|---|
| `full-count`, nine rounds: `round_s`; core-seconds | 5.15 to 6.10, median 5.78; 167 | 5.10 to 5.96, median 5.65; 166 |
| Its ordered bytes | 9.7 MB | 10.1 MB |
| 100 validators: `check_in_s` | 27.6, 27.8 | 24.4, 30.8 |

That is no gain above the noise, so the next commit reverts it.

## Estimated and left out

| Option | Core-seconds | Why not |
|---|---|---|
| Workstations check f+1 signatures of a checkpoint instead of q | 3 | It weakens the evidence beyond the fault limit |
| Only some validators order their recovery messages at first | 3 | A timeout in every close with a faulty validator |
| One appended file for custody | 2 | A new kind of file for recovery, scrubbing and backups |
| No new check-in group while one is in flight | 10% with 100 validators | A stalled ledger would push a large hospital's shares into the grace period |

## The roster at 24,000 workstations

`BenchmarkRoster` in `client/submission`, one run on an idle Zen 3 core:

| Members | Bytes | Hashing, decoding and validation | Neighbors |
|---|---|---|---|
| 2,400 | 91 KB | 0.11 ms | 0.06 ms |
| 24,000 | 912 KB | 1.06 ms | 0.51 ms |

The linear part is 1.6 ms of a workstation's 190 ms, and 2% of its bytes. Merkle proofs of its 59 neighbors would save about 1 ms, cost
its validator 0.5 ms to find them, and change what every mask and investigation is bound to. Neighbors in constant time need a
permutation with random access, and a new argument for the graph. Neither was built, so the work stays linear.

## 100 validators and 10,000 workstations on one machine

`hundred-hospitals` with 50,000 parameters admitted all 10,000 workstations in each of three runs with a 30 s deadline. `check_in_s` was
33.1, 27.6 and 27.8, at about 860 core-seconds in the last two, which had no uploads.

**The rest of the round fails on one machine.** The first run had an upload deadline of 25 s instead of 60, and credited only 6,121 of about
9,500. A fourth run, of 7946828 with 60 s on a busy host, had its roster after 28 s and was stopped in the recovery phase, 170 s after its start.
Its workstations reported a slow validator and tried another 5,128 times. That probably multiplies the load; it was not diagnosed further.

On a loaded machine, each of the 9,900 links carried about five messages a second of status, retransmission, ping and inventory during
check-in, and a gateway formed 6.5 groups. Both grow with the length of the phase, so overload feeds itself. Separate machines
do not share that cost.
