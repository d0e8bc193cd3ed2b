# Finality in real processes

**Problem.** The target is 35 ms for one payload and 0.5 s for a burst of 2,400, with 60 processes on 16 cores. One
process without sockets took 26–29 ms and 0.30–0.35 s, which says little about 60 schedulers, TLS and loopback TCP.

`fedledger-bench consensus` times each sample until the last validator has executed it. The machine was a quiet AMD EPYC
guest with one ext4 disk. Each row has the medians of three runs for one payload, and changes one thing. The groups ran
on separate machines of that kind.

| Variant | Median, ms | Kept |
|---|---|---|
| First version | 45.0, 40.9, 42.9 | |
| Stores in `/dev/shm` | 33.6, 32.6, 31.1 | As a flag |
| **Second group**: unchanged, `GOMAXPROCS` 4 | 47.4, 44.3, 42.9 | |
| `GOMAXPROCS` 2 | 49.5, 44.5, 44.9 | No |
| `GOMAXPROCS` 1 | 58.9, 43.5, 44.4 | No |
| Transport acknowledgements always delayed by 250 ms | 46.1, 46.3, 45.6 | No |
| 14 bursts first, to warm the heap and recycle Pebble's logs | 44.2, 42.6, 39.8 | No |
| 128 MiB of heap faulted in at the start, as a validator does | 43.6, 40.9, 40.9 | Yes |
| **Third group**: with that heap | 42.1, 41.9, 41.8 | Current |
| Stores in `/dev/shm` | 29.6, 29.6, 29.3 | |
| Execution before the commit proof is synced | 40.0, 40.5, 39.6 | No |

A CPU profile of all replicas, on a busy machine, has no dominant item: 22% verification of certificates, 22% system
calls, 16% the Go scheduler and 11% CBOR. Acknowledgements were 13%, so I expected delaying them to help. It did not.

The disk adds 12 ms: a commit is about 180 syncs, in five sequential steps, through one file system. Skipping the last
sync gains only 2 ms on all validators and 4 ms on a quorum, and would let a receipt precede its durable proof. The other
four precede signatures, so safety needs them.

**Result.** The burst's median meets the target, at 0.35–0.46 s, although single bursts took up to 0.76 s, and once
1.45 s in the second group. One payload misses it by 7 ms. A disk for each validator was not measured.

**Later.** At afc7315 one payload takes 28.8, 28.1 and 27.6 ms, and a burst 0.31, 0.24 and 0.27 s; on Zen 3, be2b495 takes 31.0 to
31.6 ms and 0.28 to 0.29 s. Signature checks have become faster ([round-cpu.md](round-cpu.md#where-a-round-with-a-small-model-spends-its-cpu)), but these are other
machines than the ones above and the old code did not run beside it, so their disks may be part of the gain.

## Figures of protocol 1

Real time for 60 processes with the production transport, store and event loop, on 16 cores of an otherwise idle AMD EPYC virtual
machine with one ext4 disk: `taskset -c 0-15 bin/fedledger-bench consensus`. A sample runs from the submission until the
payloads are executed. Each cell is the range of the medians of three runs.

| Load | On all 60 | On a quorum | Slowest sample | On all 60, Zen 3 | Target |
|---|---|---|---|---|---|
| One payload | 27.6–28.8 ms | 24.9–25.9 ms | 40 ms | 31.0–31.6 ms | 35 ms |
| Burst of 2,400 payloads of 300 bytes | 0.24–0.31 s | 0.24–0.31 s | 0.69 s | 0.28–0.29 s | 0.5 s |

The first three columns are of commit afc7315 on Zen 5, and the fourth is of be2b495; both have protocol 1.
`--work-directory /dev/shm` leaves the disk out. `--rotate-leader` does not change one payload's time, and makes a burst three times slower.
