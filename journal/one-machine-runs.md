# Protocol 2 against the release on one machine

## Method

Commits ca54d32 and fa33e7c ran alternately, three times each and without a warm-up, on an otherwise idle AMD EPYC virtual
machine (family 25, Zen 3) of 32 cores and 128 GiB. Each run was `fedledger-bench run` on these scenarios in this order, and an
independent program checked each output. Only round counts and idle deadlines were shortened.

| Scenario | Rounds | Check-in deadline | Upload deadline |
|---|---|---|---|
| `full-count` | 3 | 15 s | 6 s instead of 15 |
| `two-giants` | 2 instead of 3 | 4 s | 14 s |
| `skewed` | 2 instead of 3 | 12 s instead of 15 | 18 s instead of 25 |
| `full-size` | 1 instead of 2 | 20 s | 42 s instead of 120 |

The host had other tenants. The virtual cores waited for it 72, 29 and 19 s in all in the runs of ca54d32, and 22, 59 and 65 s
in those of fa33e7c.

## Runs of fa33e7c

Semicolons separate the runs. An asterisk marks a round that overlaps an investigation.

| Scenario | Figure | ca54d32 | fa33e7c |
|---|---|---|---|
| `full-count` | `round_s` | 8.09, 8.17, 7.73; 7.68, 7.70, 6.85; 7.79, 7.96, 7.25 | 6.73, 6.71, 6.15; 6.83, 6.66, 6.33; 7.73, 8.26, 6.98 |
| | `check_in_s` | 3.26 to 4.01, median 3.76 | 2.64 to 3.44, median 2.85 |
| | Core-seconds | 194 to 235, median 223 | 170 to 213, median 188 |
| | Peak memory | 20.1 GB | 20.3 GB |
| `two-giants` | Check | **All three runs fail** | **The second run fails** |
| | `check_in_s` | 5.64, 5.23; 5.12, 5.45; 5.49, 5.16 | 3.14, 3.05; 3.01\*, 4.01\*; 3.37, 3.22 |
| | `round_s` | 8.97, 8.14; 8.18, 8.64; 8.52, 8.14 | 6.52, 6.62; 7.13\*, 10.02\*; 6.79, 6.56 |
| | Correct workstations without credit | 197, 0; 0, 69; 5, 276 | None |
| `skewed` | `check_in_s` | 3.77, 4.42; 3.52, 4.23; 3.84, 3.93 | 3.13, 3.28; 3.04, 2.87; 3.02, 2.98 |
| | `round_s` | 7.61, 8.25; 7.21, 7.78; 7.42, 7.37 | 6.12, 6.62; 5.98, 6.75; 6.19, 6.45 |
| `full-size` | `round_s` | 38.59; 35.57; 36.63 | 34.68; 34.75; 36.38 |
| | Peak memory | 84.8; 87.4; 86.6 GB | 87.5; 87.8; 87.6 GB |
| | Core-seconds | 1,159; 1,045; 1,075 | 1,029; 1,014; 1,061 |
| | Most core-seconds of a validator | 13.4; 11.6; 12.3 | 11.5; 11.5; 12.1 |
| | Most memory of a validator | 1.25; 1.47; 1.47 GB | 1.48; 1.25; 1.25 GB |
| | Most egress of a validator | 0.36; 0.44; 0.32 GB | 0.24; 0.32; 0.32 GB |
| | Ordered bytes | 9.8; 9.7; 9.7 MB | 9.7 MB in each |

All runs of the other three scenarios passed the check. An earlier trial of 6e572c8, one round of each scenario on a newly started
machine, also passed: `check_in_s` was 4.18 for `two-giants` and 3.51 for `skewed`, and `full-size` took 37.45 s.

## Misses of fa33e7c

- **`full-count`:** the ratio of the medians is 0.87 (6.73 to 7.73 s), and that of the worst rounds 1.01. The target is 0.65.
  The round is bound by CPU and its profile is flat ([round-cpu.md](round-cpu.md#the-cpu-of-check-in-and-vector-curve-arithmetic-that-lost)).
- **`skewed`:** the worst `check_in_s` is 3.28 and the median 3.03, against a target of 3. Equal hospitals take nearly as long.
- **`full-size`:** the worst validator has 12.1 core-seconds against 12, and 0.32 GB of egress against 0.25. Loopback peers are not paced.
- **`two-giants`:** ca54d32 seals the roster without punctual check-ins, which fa33e7c never did. In its failed run, round 1
  was investigated and honest hospitals were found overdue. Round 2, in which the workstations answer, used 618 core-seconds
  instead of 240, so the probable cause is that one machine cannot compute and verify 2,269 answers within these deadlines. One round in
  16 is sampled. The failure was neither fixed nor reproduced.

## Runs of ff063b4

The comparison was repeated once after the changes of [round-cpu.md](round-cpu.md), and no run was discarded. The method differed
in three points: `skewed` ran before `two-giants`, its deadlines were 8 and 16 s, and the runs of ff063b4 set
`investigation_interval` to 1,000 instead of 16. **These runs therefore do not retest the investigated `two-giants` round that failed above.**

The virtual cores waited for the host 121, 8 and 29 s in the runs of ca54d32, which lasted 288, 230 and 231 s. They waited 37, 77 and
11 s in those of ff063b4, which lasted 224, 236 and 220 s. In earlier trials, a run that waited more than about 15 s was 5 to 15% slower.

| Scenario | Figure | ca54d32 | ff063b4 |
|---|---|---|---|
| `full-count` | `round_s` | 8.43, 8.32, 7.93; 7.17, 7.63, 6.90; 8.97, 7.80, 7.37 | 5.73, 5.35, 5.15; 5.31, 5.23, 5.09; 5.39, 5.27, 5.16 |
| | `check_in_s` | 3.29 to 4.25, median 3.68 | 2.33 to 2.76, median 2.59 |
| | `ingest_s`; `close_s` | 2.20 to 3.16; 1.33 to 1.92 | 1.71 to 1.98; 0.83 to 1.03 |
| | Core-seconds | 203 to 244, median 216 | 149 to 169, median 157 |
| | Peak memory | 20.6 GB | 21.7 GB |
| `skewed` | `check_in_s` | 4.14, 4.53; 4.10, 4.22; 4.31, 4.26 | 2.83, 3.73; 2.83, 3.10; 2.82, 2.98 |
| | `round_s` | 7.89, 8.33; 7.53, 7.52; 7.88, 7.74 | 5.08, 6.35; 4.99, 5.69; 5.03, 5.74 |
| | Core-seconds | 415 to 443 | 268 to 278 |
| | Most egress of a validator | 0.19 GB | 0.21 to 0.25 GB |
| `two-giants` | Check | **All three runs fail** | All three pass |
| | `check_in_s` | 5.74, 6.21; 5.56, 5.29; 5.36, 5.48 | 3.03, 3.10; 3.17, 2.84; 2.98, 3.04 |
| | `round_s` | 9.34, 9.68; 8.50, 8.44; 8.57, 8.62 | 5.40, 5.21; 5.41, 4.85; 5.15, 4.98 |
| | Core-seconds | 318 to 373 | 190 to 207 |
| | Most egress of a validator | 0.20 to 0.22 GB | 0.22 to 0.25 GB |
| `full-size` | `round_s` | 39.01; 34.81; 33.63 | 31.22; 32.40; 30.38 |
| | `check_in_s` | 3.64; 3.52; 3.15 | 2.70; 2.65; 2.48 |
| | `ingest_s` | 22.80; 18.03; 17.98 | 17.26; 17.09; 16.76 |
| | `close_s` | 12.57; 13.25; 12.50 | 11.26; 12.67; 11.14 |
| | Peak memory | 84.8; 87.6; 87.4 GB | 89.4; 88.8; 87.0 GB |
| | Core-seconds | 1,167; 1,039; 991 | 975; 997; 954 |
| | Most core-seconds of a validator | 14.00; 11.72; 10.76 | 10.90; 11.05; 10.88 |
| | Most memory of a validator | 1.24; 1.48; 1.49 GB | 1.29; 1.29; 1.49 GB |
| | Most egress of a validator | 0.36; 0.34; 0.32 GB | 0.34; 0.34; 0.28 GB |
| | Ordered bytes | 9.78; 9.81; 9.74 MB | 9.74; 9.73; 9.76 MB |

All runs of the other three scenarios passed the check. In each `two-giants` run, ca54d32 sealed the roster of round 1 without
check-ins of healthy hospitals.

## Misses of ff063b4

- **`full-count`:** the ratio of the medians is 0.68 (5.27 to 7.80 s), against a target of 0.65. That of the worst rounds is 0.64, but it
  depends on one slow round of ca54d32: the three pairs give 0.68, 0.70 and 0.60. The two runs with the shortest waits give 0.74 for
  the medians and 0.71 for the worst rounds, so the target counts as missed.
- **`skewed`:** the worst `check_in_s` is 3.73 and the median 2.9, against a target of 3. Two of six rounds exceed it. Both are second rounds
  of runs that waited for the host; the cause was not isolated.
- **`full-size`:** the busiest validator's egress exceeds 0.25 GB in every run. It was not diagnosed in these runs.
- **Costs against ca54d32:** the highest peak memory rose by 1.8 GB in `full-size` and by 1.1 GB in `full-count`. The highest egress rose by
  0.06 GB in `skewed` and by 0.03 GB in `two-giants`.

## Runs of e53a6ec

One round of `full-size` with a 45 s deadline on 32 idle cores, alternating. All six passed their check.

| Commit | `round_s` | Peak memory in all | Wait for the host in the run |
|---|---|---|---|
| b92a03e | 36.0, 32.0, 31.8 s | 88 to 90 GB | 40, 11, 15 s |
| e53a6ec | 43.1, 32.7, 31.0 s | 99 GB | 139, 40, 16 s |

The memory grew because all 60 validators now keep the pages of their garbage. On a machine with other work, the unchanged scenario
passed with rounds of 149 and 53 s at 49cb5ac.
