# Final runs on 60 machines

These continue [sixty-machine-runs.md](sixty-machine-runs.md). All had 40 ms and no configured rate. The final code is a612cb3.
Times are in seconds. "Checked" means that the outside checker passed the record.

## Promises

**The brief's setting** (a612cb3; 2 cores, 1 Gbit/s, MTU 60,000). 60 validators and 2,400 `fedledger workstation run` processes with a trainer
command ran two 10-minute rounds at 5,000,000 parameters and default settings. The clocks were advanced before the start, so that round 1 began
5 s after a multiple of the period. Validator 0 was killed a minute into round 2. Both rounds published with 2,400 credits; validator 5 ended each
1.8 s after its deadline. `audit verify` passed, the statement matched the log, and all 12 promises were kept. An agent used at most 107 MB.
The leader changed once in round 1 without a fault, which is not diagnosed; the killed validator was therefore no longer the leader.

**The fault run** ([scripted-fault-runs.md](scripted-fault-runs.md); 100,000 parameters) had members, standbys, liars, garbage, uneven and
shared links, a slow leader, a one-way partition, a split, three power cuts and a removal.

| Commit | Result |
|---|---|
| 7260795 | 6 rounds published and 23 promises kept. The outside checker failed, because runners had evicted each other |
| a612cb3 | 6 rounds published, 13,945 credits, 25 promises kept; checked. The outside checker counts 115 uncredited behind faulty validators. The longest close with a quorum took 2.7 s |

**The upgrade from a running b92a03e** (a612cb3; 600 agents, and a power cut of all machines) kept all 3,355 credits and receipts, and
`audit verify` passed. **Two of its 14 checks failed**, and both follow from mistakes in the run's sequence:

- Round 3 ended before the validators stopped, so the cut hit round 4, which the run had declared healthy. 500 workstations had no receipt in it.
- The audit did not wait for the other machines. The hospital with 25 Mbit/s then recorded a checkpoint of 3,379 entries, one more than
  the audited copy, so that one checkpoint could not be compared.

It was repeated twice on one machine, with 60 validators, 240 agents and SIGKILL in place of the power cut:

1. With the audit last, all checkpoints agreed. The cut hit round 4 again. **The model's mean was also outside its tolerance,** by a fault of the
   check: under the first norm limit of 1, an update's rounding had 16 times the assumed standard deviation. Against the spread measured in each
   round's change of the model, the six rounds were off by 2.0, 1.5, 0.0, 0.8, 0.4 and 0.6 standard errors.
2. With the cut declared in round 4 and `norm_limit` fixed at 0.125, all 14 checks passed. The check itself is unchanged.

In none of the three did the interrupted round have credits yet, so they do not test that it keeps them.

## Fast links

8 cores, 1 Gbit/s and MTU 60,000. The first six runs alternated on one set of machines. All are checked.

| Scenario | Commit | Deadline | `round_s` | `median_round_s` |
|---|---|---|---|---|
| `full-size` | b92a03e | 8 | 4.18; 4.35 | |
| `full-size` | a612cb3 | 8 | 3.63; 3.74; 3.75; 4.11; 4.20; 3.64; 3.26 | 2.92 to 3.56 |
| `full-size` | b92a03e | 8 | 4.48; 4.33 | |
| `full-size` | a612cb3 | 8 | 3.57; 3.25; 3.33; 3.30; 3.66; 3.32; 3.22 | 2.91 to 3.11 |
| `full-size` | b92a03e | 8 | 4.96; 4.21 | |
| `full-size` | a612cb3 | 8 | 3.44; 3.15; 3.23; 3.27; 3.37; 3.26; 3.18 | 2.86 to 3.02 |
| `full-size` | ba15ba3 | 20 | 1.12 + 3.86 + 3.13 = 8.12 | |
| `standby-silent` | a612cb3 | 12 | 0.66 + 2.96 + 1.35 = 4.97; 0.76 + 2.80 + 1.36 = 4.92 | 3.94; 3.66 |
| `full-size-silent`, fault in round 1 | a612cb3 | 30 | 0.73 + 19.61 + 1.33 = 21.67 | 4.07 |
| `full-size`, two layers | a612cb3 | 8 | 0.62 + 4.81 + 1.43 = 6.86; 0.60 + 5.05 + 1.31 = 6.95 | 5.28; 4.88 |
| `six-hundred-faulty` | a612cb3 | 50 | 3.63 + 31.38 + 9.68 = 44.69 | 34.37 |

- The medians of `full-size` are 3.33 s and, for b92a03e, 4.34 s. 19 of 21 rounds ended within 4 s. The last receipt came 0.2 to 0.8 s after the typical hospital's.
- In `full-size-silent`, machine 27 lost 47 core-seconds to steal and had its last receipt after 19.6 s. The next was at 13.1 s.
- `six-hundred-faulty` credited every workstation of a healthy hospital, and left 156 uncredited at faulty ones.

A second set of machines ran a612cb3 at the same time, on contended hosts: one machine lost 94 core-seconds of a round to steal.

| Scenario | Deadline | Result |
|---|---|---|
| `ten-times` | 22 | 2.86 + 21.97 + 5.61 = 30.43; median 18.93; 96 core-seconds and 0.89 GB. Checked |
| `six-hundred` | 28 instead of 35 | 7.74 + 37.48 + 33.56 = 78.78; median 41.66; 1.64 GB. **Failed both checkers:** 44 checks of the runner, of which the 20 shown were late workstations on machines 32 and 40. Validator 32 had the roster 31 s after the others |
| `six-hundred-faulty`; 60 and 150 hospitals with a small model | | No record within the time limits of the measuring script. The set was given up |

A repeat of `six-hundred` on the first set was cut off when the machine time ran out. So that the hosts explain its failure is likely, and not shown.

Earlier runs of f39fdd5, with tracing and only the runner's checks:

| Scenario | `round_s` |
|---|---|
| `full-size` | 3.71; 3.53; 3.78; 3.95 |
| `ten-times` | 26.7; median 17.5; 81 core-seconds and 0.83 GB |
| `six-hundred` | 51.5; median 35; 1.63 GB. The runner gave a validator 4 of its 8 cores, and admitted 150 workstations at once instead of the later 300 |
| far, `standby-skewed-liars` | 16.35; 31.31. In round 2, hospital 51's lying validator held its uploads for 10 s, and then shared 100 Mbit/s with the standby |

**Both `ten-times` runs are slower than the 22.5 s of ae53546,** while the typical hospital's time is the same. They had different hosts and
did not alternate, so a regression in the tail is not excluded.

## Slow links

4 cores and MTU 1,500. The runs of aa8d687 are checked, and lost no credit.

| Network, scenario | Commit | Deadline | `round_s` | `median_round_s` |
|---|---|---|---|---|
| slow, `stragglers` | 4bf0e4d | | 11.29; 12.90 | |
| mixed, `weak-hospitals` | 4bf0e4d | | 36.7; 73.1 | |
| mixed, with tracing; checked | c476202 | | 30.12; 30.24 | 7.7; 9.9 |
| shared, BBR, with tracing | c476202 | | 18.64; 18.13 | |
| slow, `stragglers` | aa8d687 | 32 | 1.37 + 5.27 + 2.24 = 8.87; 1.15 + 7.37 + 2.52 = 11.04; 1.28 + 7.37 + 2.55 = 11.20 | 8.6 to 8.9 |
| shared, BBR | aa8d687 | 40 | 2.02 + 13.86 + 2.49 = 18.36; 1.65 + 15.41 + 4.97 = 22.02 | |
| shared, CUBIC | aa8d687 | 40 | 1.78 + 6.71 + 2.25 = 10.74; 10.11 | |
| mixed | aa8d687 | 50 | 2.83 + 18.36 + 13.00 = 34.20; 9.90 + 16.63 + 5.95 = 32.48 | 7.93; 14.84 |

In the last `stragglers` run the receipt p99 was 9.3 s, and a validator sent at most 0.25 GB.

## Not run on these machines

The machine time ended before `close-bound`, `large-model` and the series of 60 to 1,000 hospitals, and before gray, far and the slow
links could be repeated on a612cb3. A queue of 1 s was not run. `close-bound` on one machine filled its 22 GB of free disk in round 1.

On one machine without link limits, a612cb3 passed the outside checker with `mixed-links`, and with `standby-liars`, `standby-skewed-liars` and
`standby-skewed-silent` reduced to 50,000 parameters. At full size `standby-skewed-liars` never became ready there. The 120 processes of
`standby-skewed-silent` had taken 97 of 125 GB within seconds, and were stopped.

The small shared scenarios then ran there three at a time. `members`, `byzantine`, `smoke` and `too-few-survivors` passed.
**`two-giants` and `garbage` aborted a round, and in `crashes` a healthy hospital's workstation got no receipt.** `skewed` was cut off, and `full-count` did not start.
The load average was about 300. Alone, `two-giants` passed, and `crashes` was not repeated.

**`garbage` also failed alone.** Round 10 aborted, because workstation 4 had credited neighbors in 23 other hospitals, and needs 24.
Only 275 of 580 were credited: ingest took 6.8, 9.3 and 20.8 s in rounds 8 to 10, for a deadline of 12 s. The scenario had passed on 0f0af69.
The slowdown is not diagnosed.
