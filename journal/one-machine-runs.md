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

## Runs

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

## Misses

- **`full-count`:** the ratio of the medians is 0.87 (6.73 to 7.73 s), and that of the worst rounds 1.01. The target is 0.65.
  The round is bound by CPU and its profile is flat ([check-in-cost.md](check-in-cost.md)).
- **`skewed`:** the worst `check_in_s` is 3.28 and the median 3.03, against a target of 3. Equal hospitals take nearly as long.
- **`full-size`:** the worst validator has 12.1 core-seconds against 12, and 0.32 GB of egress against 0.25. Loopback peers are not paced.
- **`two-giants`:** ca54d32 seals the roster without punctual check-ins, which fa33e7c never did. In its failed run, round 1
  was investigated and honest hospitals were found overdue. Round 2, in which the workstations answer, used 618 core-seconds
  instead of 240, so the probable cause is that one machine cannot compute and verify 2,269 answers within these deadlines. One round in
  16 is sampled. The failure was neither fixed nor reproduced.
