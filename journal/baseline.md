# Baseline

The tag `baseline` is ba15ba3. It is 1f70cd0, under which name it was measured, with one test fixture corrected so that
`make test` passes; the product is the same. On a family 26 machine it passed smoke, killed-at-peak, skewed,
too-few-survivors and full-size (51.9 and 41.4 s), and its demo reached 84.9% against 67.5% for one hospital alone. That
demo ran on an overloaded machine and lost up to 484 punctual workstations in two of five rounds. On 2 cores it did not finish.

3e1a723 took 28.3, 30.5, 28.3, 23.4, 24.4, 27.2 s for full-size on that machine, in one run before the baseline's and two after.
The comparison below, with 4a69b7c, is on an older processor.

## One machine

### Machine and method

An otherwise idle virtual machine on a shared host: 32 cores of an AMD EPYC (family 25, model 1), 135 GB of memory,
go1.26.8 with `GOEXPERIMENT=simd`. Most development runs used family 26, so their times are not comparable.
All 60 validators and all workstations share those cores, over loopback.

Each commit was exported and built with `make build`. They ran alternately, baseline first, three times each, without
a warm-up. A run is `bin/fedledger-bench run SCENARIO --output DIRECTORY` with default settings for each scenario,
followed by a separate checker of the output. No run was repeated or left out. The virtual CPUs waited for the host
for 221, 186 and 15 s in the baseline's runs, and 112, 98 and 22 s in the others, of about 10,000 CPU seconds each.

| Scenario | Workstations | Parameters | Rounds | Check-in and submit timeouts |
|---|---|---|---|---|
| full-count | 2,400 | 50,000 | 3 | 15 s, 15 s |
| full-size | 2,400 | 5,000,000 | 2 | 20 s, 120 s |
| p500k (4a69b7c only) | 2,400 | 500,000 | 1 | 15 s, 15 s |
| w160 (4a69b7c only) | 9,600 | 50,000 | 1 | 60 s, 30 s |

Arrivals are a burst, and 5% of the workstations drop out after check-in.

### Results

Medians, with ranges. Full-size compares round 1 only, because the baseline never published round 2.

| Figure | 1f70cd0 | 4a69b7c |
|---|---|---|
| full-count, runs that passed | 3 of 3 | 3 of 3 |
| full-count `round_s` | 12.98 (11.10-18.88) | 13.45 (12.08-14.27) |
| full-count peak memory, GB | 12.5 (10.7-13.1) | 14.9 (12.8-15.6) |
| full-size, runs that passed | **0 of 3** | 3 of 3 |
| full-size round 1 `round_s` | 109.6 (99.5-131.9) | 86.9 (83.2-137.6) |
| full-size round 1 `ingest_s` | 59.0 (56.4-81.3) | 65.2 (58.6-114.3) |
| full-size round 1 `close_s` | 43.8 (34.1-46.4) | 17.3 (16.6-19.0) |
| full-size round 1 peak memory, GB | 73.5 (70.4-78.4) | 87.8 (87.1-100.0) |
| full-size round 2 `round_s` | aborted | 88.4 (84.0-90.1) |
| p500k `round_s`; 3 of 3 passed | | 19.5 (18.2-20.4) |
| w160 `round_s`; **2 of 3 passed** | | 48.2 and 50.8; 74.3 in the failed run |

- The clear gains are that full-size completes its second round, and that `close_s` is 2.5 times shorter. Ingest and
  full-count did not improve, and memory grew by about a fifth. The slowest full-size round of all is 4a69b7c's.
- The baseline aborted round 2 of full-size in every run, with 78, 0 and 655 of 2,289 updates credited. The runner
  used over 3,000 CPU seconds in those rounds, and memory peaked at 102 to 109 GB.
- In the third w160 run, 8,889 workstations were credited instead of 9,132. Correct workstations behind healthy
  validators had no receipt; the one complete message that was kept says "round 1 closed without this update". Ingest took
  42 s against a submit timeout of 30 s, with 391 batches against 197 and 234. The logs were not kept, and the cause is unknown.

### Every round

Fields are those of docs/benchmarks.md. Times are seconds. Recovered, unmasked and ended are the timeline's medians
minus that of `closed`. The times of an aborted round are not those of a completed round.

| Scenario | Commit | Run | Round | `round_s` | Check-in | Ingest | Close | Total CPU | Runner CPU | Max validator CPU | Peak GB | Max validator RSS MB | Max egress MB | Ordered MB | Recovery messages | Batches | Recovered | Unmasked | Ended | Credited |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| full-count | 1f70cd0 | 1 | 1 | 18.88 | 8.7 | 7.6 | 2.59 | 510.01 | 120.89 | 7.3 | 10.68 | 180.07 | 38.31 | 10.34 | 60 | 137 | 0.82 | 2.08 | 2.24 | 2280 |
| full-count | 1f70cd0 | 1 | 2 | 15.62 | 8.07 | 5.12 | 2.42 | 425.76 | 96.36 | 6.99 | 12.37 | 196.14 | 38.39 | 10.22 | 60 | 124 | 0.83 | 1.91 | 2.11 | 2276 |
| full-count | 1f70cd0 | 1 | 3 | 13.88 | 6.56 | 5.28 | 2.04 | 379.21 | 82.33 | 5.39 | 12.78 | 204.6 | 37.81 | 10.3 | 60 | 129 | 0.57 | 1.64 | 1.85 | 2289 |
| full-count | 1f70cd0 | 2 | 1 | 12.98 | 6.55 | 4.68 | 1.75 | 380.83 | 88.14 | 5.15 | 10.93 | 173.9 | 36.96 | 10.28 | 60 | 124 | 0.44 | 1.38 | 1.53 | 2280 |
| full-count | 1f70cd0 | 2 | 2 | 11.1 | 5.44 | 3.44 | 2.22 | 326.63 | 74.4 | 5.14 | 12.86 | 199.31 | 32.1 | 10.1 | 60 | 98 | 0.69 | 1.82 | 2.03 | 2276 |
| full-count | 1f70cd0 | 2 | 3 | 12.33 | 6.02 | 4.39 | 1.92 | 349.92 | 76.26 | 4.93 | 13.14 | 198.05 | 34.84 | 10.27 | 60 | 130 | 0.57 | 1.48 | 1.68 | 2289 |
| full-count | 1f70cd0 | 3 | 1 | 13.83 | 6.75 | 5.25 | 1.83 | 405.96 | 87.34 | 6.85 | 10.76 | 174.04 | 39.02 | 10.37 | 60 | 132 | 0.4 | 1.39 | 1.54 | 2280 |
| full-count | 1f70cd0 | 3 | 2 | 12.57 | 5.82 | 4.56 | 2.19 | 370.52 | 75.59 | 6.72 | 12.54 | 201.4 | 37.72 | 10.32 | 60 | 134 | 0.74 | 1.8 | 2.02 | 2276 |
| full-count | 1f70cd0 | 3 | 3 | 12.71 | 5.71 | 5.04 | 1.96 | 356.78 | 70.81 | 5.19 | 12.72 | 196.97 | 37.75 | 10.27 | 60 | 125 | 0.49 | 1.58 | 1.77 | 2289 |
| full-count | 4a69b7c | 1 | 1 | 12.08 | 5.86 | 4.4 | 1.82 | 365.95 | 87.57 | 4.95 | 12.84 | 213.91 | 33.82 | 10.2 | 60 | 108 | 0.45 | 1.43 | 1.61 | 2280 |
| full-count | 4a69b7c | 1 | 2 | 12.67 | 6.2 | 4.38 | 2.1 | 366.63 | 88.41 | 5.11 | 14.84 | 244.04 | 30.94 | 10.27 | 60 | 126 | 0.69 | 1.79 | 1.93 | 2276 |
| full-count | 4a69b7c | 1 | 3 | 13.82 | 6.47 | 5.31 | 2.04 | 387.9 | 88.96 | 5.51 | 15.14 | 249.89 | 37.56 | 10.3 | 60 | 137 | 0.62 | 1.7 | 1.88 | 2289 |
| full-count | 4a69b7c | 2 | 1 | 14.27 | 6.49 | 6.02 | 1.76 | 418.87 | 94.35 | 5.79 | 12.93 | 210.2 | 39.6 | 10.38 | 60 | 153 | 0.4 | 1.44 | 1.57 | 2280 |
| full-count | 4a69b7c | 2 | 2 | 13.11 | 6.17 | 4.91 | 2.03 | 393.8 | 92.28 | 5.73 | 14.9 | 239.58 | 37 | 10.17 | 60 | 113 | 0.64 | 1.68 | 1.86 | 2276 |
| full-count | 4a69b7c | 2 | 3 | 13.31 | 6.58 | 4.89 | 1.85 | 353.59 | 81.69 | 5.04 | 15.59 | 252.03 | 41.25 | 10.2 | 60 | 128 | 0.56 | 1.56 | 1.69 | 2289 |
| full-count | 4a69b7c | 3 | 1 | 13.48 | 5.8 | 5.85 | 1.84 | 413.56 | 91.86 | 6.81 | 13.19 | 223.05 | 41.26 | 10.31 | 60 | 133 | 0.46 | 1.5 | 1.62 | 2280 |
| full-count | 4a69b7c | 3 | 2 | 13.45 | 6 | 5.46 | 1.98 | 375 | 87.93 | 5.15 | 15.11 | 248.27 | 39.43 | 10.34 | 60 | 131 | 0.57 | 1.54 | 1.68 | 2276 |
| full-count | 4a69b7c | 3 | 3 | 13.67 | 6.61 | 5.27 | 1.79 | 383.03 | 93.29 | 5.23 | 15.26 | 253.69 | 37.48 | 10.28 | 60 | 149 | 0.58 | 1.51 | 1.67 | 2289 |
| full-size | 1f70cd0 | 1 | 1 | 131.87 | 6.71 | 81.33 | 43.82 | 4022.42 | 1722.1 | 46.68 | 78.39 | 2792.97 | 335.81 | 10.03 | 60 | 67 | 4.69 | 42.66 | 43.13 | 2276 |
| full-size | 1f70cd0 | 1 | 2, **aborted** | 34.79 | 5.74 | 25.29 | 3.76 | 3993.32 | 3044.77 | 29.45 | 105.11 | 2967.41 | 72.18 | 3.72 | 0 | 2 | - | - | - | 78 |
| full-size | 1f70cd0 | 2 | 1 | 109.63 | 6.77 | 56.42 | 46.44 | 3412.86 | 1361.2 | 37.49 | 70.44 | 1782.51 | 333.9 | 10 | 60 | 66 | 3.37 | 45.27 | 46.02 | 2276 |
| full-size | 1f70cd0 | 2 | 2, **aborted** | 10.59 | 7.16 | 0 | 3.44 | 3877.53 | 3007.44 | 24.54 | 108.92 | 2950.21 | 15.65 | 3.79 | 0 | 0 | - | - | - | 0 |
| full-size | 1f70cd0 | 3 | 1 | 99.45 | 6.4 | 58.95 | 34.1 | 3094.54 | 1411.35 | 31.57 | 73.52 | 1232.5 | 295.42 | 10.03 | 60 | 67 | 2.95 | 32.19 | 33.07 | 2276 |
| full-size | 1f70cd0 | 3 | 2, **aborted** | 134.8 | 5.46 | 124.62 | 4.73 | 4058.95 | 3243.95 | 22.93 | 102.35 | 3208.6 | 132.65 | 4.21 | 0 | 19 | - | - | - | 655 |
| full-size | 4a69b7c | 1 | 1 | 137.62 | 5.96 | 114.34 | 17.32 | 4223.01 | 2644.77 | 33.73 | 100.02 | 2131.94 | 357.32 | 10.01 | 60 | 74 | 1.07 | 15.89 | 16.79 | 2276 |
| full-size | 4a69b7c | 1 | 2 | 88.4 | 5.83 | 65.01 | 17.56 | 2742.95 | 1497.5 | 23.07 | 96.08 | 1688.52 | 277.17 | 10.07 | 60 | 84 | 1.1 | 16.43 | 17.4 | 2289 |
| full-size | 4a69b7c | 2 | 1 | 83.15 | 5.54 | 58.64 | 18.98 | 2625.74 | 1448.29 | 22.46 | 87.06 | 1893.63 | 403.85 | 9.88 | 60 | 64 | 0.95 | 17.61 | 18.53 | 2276 |
| full-size | 4a69b7c | 2 | 2 | 90.11 | 5.92 | 69.11 | 15.08 | 2747.88 | 1568.53 | 23.04 | 90.92 | 2176.47 | 336.66 | 9.95 | 60 | 94 | 0.79 | 14.05 | 14.81 | 2289 |
| full-size | 4a69b7c | 3 | 1 | 86.88 | 5.12 | 65.18 | 16.58 | 2771.74 | 1635.15 | 22.61 | 87.75 | 1848.95 | 322.17 | 9.91 | 60 | 62 | 0.68 | 15.17 | 16.2 | 2276 |
| full-size | 4a69b7c | 3 | 2 | 84.03 | 6.14 | 62.32 | 15.57 | 2627.13 | 1525.39 | 22.58 | 89.88 | 1832.22 | 279.24 | 9.96 | 60 | 74 | 0.9 | 14.25 | 15.28 | 2289 |
| p500k | 4a69b7c | 1 | 1 | 20.36 | 5.81 | 11.28 | 3.27 | 592.69 | 192.12 | 7.1 | 23.73 | 328.99 | 63.91 | 10.25 | 60 | 164 | 0.49 | 2.9 | 3.1 | 2280 |
| p500k | 4a69b7c | 2 | 1 | 18.2 | 5.31 | 9.54 | 3.35 | 547.19 | 182.72 | 6.61 | 23.23 | 324.88 | 52.5 | 10.25 | 60 | 146 | 0.53 | 2.98 | 3.2 | 2280 |
| p500k | 4a69b7c | 3 | 1 | 19.51 | 5.11 | 11.78 | 2.62 | 582.49 | 173.52 | 7.56 | 21.23 | 311.77 | 78.81 | 10.3 | 60 | 175 | 0.48 | 2.33 | 2.51 | 2280 |
| w160 | 4a69b7c | 1 | 1 | 48.22 | 21 | 20.41 | 6.8 | 1369.02 | 426.98 | 16.91 | 21.72 | 355.61 | 116.5 | 38.56 | 60 | 197 | 2.3 | 6.38 | 6.59 | 9132 |
| w160 | 4a69b7c | 2 | 1 | 50.76 | 20.74 | 22.74 | 7.28 | 1432.62 | 461.37 | 16.81 | 22.11 | 365.38 | 114.98 | 38.7 | 60 | 234 | 2.26 | 6.7 | 7.04 | 9132 |
| w160 | 4a69b7c | 3 | 1, **failed** | 74.34 | 20.08 | 42.46 | 11.81 | 1795.19 | 611.01 | 20.76 | 23.2 | 364 | 146.44 | 39.74 | 60 | 391 | 3.17 | 9.42 | 9.75 | 8889 |

## 60 machines

Full size on machines of 8 cores, 1 Gbit/s, 40 ms; `round_s` of rounds 1 and 2. The first two columns alternated.

| Run | Baseline | a0a5f5b | 3e1a723 |
|---|---|---|---|
| 1 | 14.17, 10.47 | 8.55, 5.83 | 6.25, 5.32 (sum not checked) |
| 2 | 13.79, 7.89 | 6.16, 5.84 | 7.99, 5.25 (sum not checked) |
| 3 | 8.86, 7.97 | 4.33, 5.74 | 5.55, 5.12 |

The median fell from 9.7 to 5.8 s. `close_s` fell from 3.0-7.6 s to 1.5-2.5 s, and the busiest validator's CPU from 18-35 to
11-14 core-seconds. Our time limit for a run cut off the two unchecked ones after their rounds.

With 19 silent validators: 19.4 and 18.3 s at a0a5f5b with a 35 s deadline, and 33.6 s at 3e1a723 with the scenario's 120 s.
In that last run one machine used 55 core-seconds even in the healthy round (7.6 s). We did not separate its effect from that of the
longer deadline, which lengthens a guest's queue timeout and a gateway's longest pause. With 19 liars: 26.2 and 27.7 s at
a0a5f5b, and 30.3, 26.1 and 28.1 s at 3e1a723. `hundred-hospitals` ran once, at 4989f3a: 66.5 s.

## The second round of tuning

The baseline against the code after [round-cpu.md](round-cpu.md#where-a-round-with-a-small-model-spends-its-cpu), [sse-transitions.md](sse-transitions.md) and
[failover.md](failover.md#when-a-countersigned-batch-is-overdue), alternately, three runs each. All runs passed the output checker. Family 25 ran be2b495,
which differs from afc7315 by the early probes that [were removed](failover.md#probes-ahead-and-collisions).

| Machine and scenario | Figure | Baseline | New |
|---|---|---|---|
| Family 26, full-count, afc7315 | `round_s` | 11.9, 12.7, 10.9; 12.1, 11.5, 11.8; 11.8, 11.1, 10.6 | 7.5, 7.0, 6.8; 6.9, 7.5, 6.6; 6.9, 7.3, 7.0 |
| Family 25, full-count | `round_s` | 15.1, 12.0, 12.4; 13.7, 11.8, 12.4; 16.3, 11.7, 13.7 | 8.2, 7.5, 7.0; 7.6, 6.8, 7.9; 7.7, 7.8, 7.3 |
| | Peak GB | 10.7 to 12.9 | 18.9 to 20.1 |
| Family 25, full-size, one round | `round_s` | 124.6, 94.5, 113.5 | 37.7, 34.2, 35.6 |
| | Core-seconds | 3,849, 2,936, 3,533 | 1,168, 1,046, 1,080 |
| | Peak GB | 72.5, 73.5, 81.1 | 85.1, 86.6, 87.0 |

On family 26, afc7315 took 23.4 and 24.0 s for full-size, and 24.7, 26.2, 24.4 and 24.4 s with two other seeds and a 40 s deadline;
the baseline did not run beside it. One full-count round took 5.9 s while the host was quieter.

Neither commit was timed on 60 machines again.

## Open questions

- Round 1 sometimes takes 3.2 to 3.8 s to check in on 60 machines instead of 1 s. [failover.md](failover.md#the-slow-first-check-in) has what is ruled out.
