# Protocol 2 on 60 machines

6e572c8 on 60 virtual machines of 8 cores, 1 Gbit/s, 40 ms, MTU 60,000, one run each. docs/performance.md has the totals.

| Run | `submit_timeout_s` | Check-in + ingest + close, in seconds | Check |
|---|---|---|---|
| `full-size` | 8 | 0.86 + 1.94 + 1.55; 0.65 + 2.08 + 1.57 | Passed |
| `full-size`, ca54d32 | 8 | 0.85 + 1.91 + 1.44; 0.74 + 1.81 + 1.44 | Passed |
| `full-size`, fast growth after 5 s of idle time | 8 | 0.80 + 2.08 + 1.47; 0.68 + 2.18 + 1.58 | Passed |
| `standby-silent` | 12 | 1.59 + 9.81 + 2.85; 1.82 + 8.59 + 3.17 | Passed |
| `standby-liars` | 15 | 1.59 + 6.81 + 3.96; 2.47 + 9.69 + 4.54 | Passed |
| `full-size-silent`, fault in round 1 | 35 | 1.14 + 36.79 + 4.16 | Failed: 7 without a receipt |
| `full-size`, every round investigated | 15 | Not merged | None |

- **A guess that lost.** The rate control grows slowly after congestion, and a transfer at 1 Gbit/s lasts only six probes, so
  one reduction might slow a machine for many rounds. Restoring the fast growth after idle time gave 4.35 and 4.43 s against
  4.35 and 4.30 s, so it was not kept. Requiring two delayed probes in a row ([pacing.md](pacing.md)) had already removed the 5.7 s.
- **Protocol 2 is 4 to 8% slower than version 1 here**, with 23% less egress.
- **Standbys did not scale from 13 machines,** where four silent validators gave 4.3 s, before pacing. The median receipt is
  still about 2 s. One validator with its standby sent 985 MB in round 1. Not diagnosed. Candidates are the standbys' model and
  block fetches, pacing toward 119 peers, and the work budgets, which count standbys as hospitals and so halve each peer's rate.
- **Failover without standbys is slower than version 1's 22 s,** which was measured on other machines. Receipt p99 was 21 s, and
  the last came at the shortened deadline. Not diagnosed; the failover rules, guest chains and uploads have all changed.
- [failover.md](failover.md#failover-and-takeover-on-60-machines) diagnoses the previous two.
- **The investigated run did not merge:** validator 6 held a log that the one exporting machine did not have in full. The last
  round's investigation probably extended it in between. So the time of an investigation on separate machines is unmeasured.

## Runs of f04fe1e and ff063b4

The two commits differ only in how the store opens. A and B are two sets of 60 Zen 5 virtual machines of 8 cores, with 1 Gbit/s,
40 ms and MTU 60,000. C has 4 cores, 100 Mbit/s, 40 ms and MTU 1,500. No run is left out.

| Machines | Run | Commit | `submit_timeout_s`; `investigation_interval` | Check-in + ingest + close, in seconds | Egress, MB | Check |
|---|---|---|---|---|---|---|
| A | `full-size` | ca54d32 | 8 | 0.79 + 2.03 + 1.39 = 4.21; 0.73 + 1.84 + 1.41 = 3.97 | 168; 167 | Passed |
| A | `full-size` | f04fe1e | 8; 1,000 | 0.80 + 1.95 + 1.31 = 4.06; 0.73 + 2.08 + 1.19 = 3.99 | 129; 128 | Passed |
| A | `standby-silent` | f04fe1e | 25; 16 | 0.82 + 3.42 + 1.96 = 6.20; 0.82 + 2.45 + 2.12 = 5.40 | 195; 227 | Passed |
| A | `standby-liars` | f04fe1e | 25; 16 | 0.76 + 4.04 + 1.83 = 6.63; 1.39 + 2.54 + 1.84 = 5.78 | 537; 288 | Passed |
| A | `full-size-silent`, fault in round 1 | f04fe1e | 35; 1,000 | 0.78 + 24.14 + 1.47 = 26.39 | 289 | Passed |
| A | `full-size` | f04fe1e | 15; 1 | 0.71 + 1.94 + 2.77 = 5.41; 1.33 + 3.30 + 2.72 = 7.35 | 148; 184 | Passed |
| A | `ten-times` | f04fe1e | 45; 16 | 32.59 + 18.50 + 5.29 = 56.38; 3.88 + 21.60 + 5.66 = 31.14 | 406; 422 | Failed |
| A | `standby-skewed-silent` | f04fe1e | 45; 16 | 1.84 + 13.43 + 4.26 = 19.53; 3.41 + 12.54 + 4.18 = 20.13 | 288; 236 | Passed |
| B | `full-size` | ca54d32 | 8 | 1.67 + 2.89 + 2.28 = 6.83; 1.77 + 2.30 + 1.45 = 5.52 | 168; 167 | Passed |
| B | `full-size` | ff063b4 | 8; 1,000 | 0.91 + 2.30 + 2.79 = 6.00; 2.05 + 11.82 + 16.76 = 30.64 | 140; 141 | Passed |
| B | `full-size` | ca54d32 | 8 | 1.16 + 2.11 + 1.41 = 4.68; 0.71 + 2.28 + 1.49 = 4.47 | 169; 167 | Passed |
| B | `full-size` | ff063b4 | 8; 1,000 | 0.88 + 2.05 + 1.24 = 4.17; 0.67 + 2.70 + 1.16 = 4.53 | 141; 128 | Passed |
| B | `standby-silent` | ff063b4 | 12; 1,000 | 0.79 + 3.35 + 1.84 = 5.98; 0.90 + 2.80 + 2.12 = 5.82 | 242; 212 | Passed |
| B | `standby-liars` | ff063b4 | 15; 1,000 | 0.77 + 4.49 + 1.73 = 6.98; 1.61 + 2.87 + 1.75 = 6.23 | 513; 291 | Passed |
| B | `standby-silent` | ff063b4 | 12; 1,000 | 0.81 + 3.52 + 1.91 = 6.24; 0.77 + 2.39 + 2.14 = 5.30 | 187; 228 | Passed |
| B | `standby-liars` | ff063b4 | 15; 1,000 | 0.74 + 3.99 + 1.75 = 6.49; 1.33 + 2.21 + 1.75 = 5.29 | 519; 411 | Passed |
| B | `ten-times`, investigated | ff063b4 | 45; 16 | 2.76 + 16.23 + 15.50 = 34.49; 5.42 + 42.33 + 7.89 = 55.65 | 492; 683 | None |
| B | `full-size` | ba15ba3 | 12 | 0.83 + 2.25 + 2.89 = 5.97; 0.97 + 1.89 + 2.86 = 5.72 | 194; 153 | Passed |
| C | `stragglers` | ff063b4 | 36; 1,000 | 1.83 + 6.39 + 3.18 = 11.41; 1.90 + 6.05 + 3.14 = 11.08 | 319; 328 | Passed |
| C | `stragglers` | ff063b4 | 36; 1,000 | 1.86 + 6.31 + 3.74 = 11.91; 2.45 + 6.49 + 3.45 = 12.39 | 323; 329 | Passed |

- **The round of 30.64 s is not explained.** Its median receipt took 1.72 s, as usual. The last credit came 3.7 s after the shortened
  deadline, and those seconds count in both ingest and the close. The last validator decoded the sum 12.2 s after the median one.
  Machine 3 was the last to execute the result, and finished the run 12.3 s after all others. The busiest validator used 38 and 62
  core-seconds in the two rounds, against 13 on A, while all machines together used only 2% and 14% more. No log has a warning
  other than of unreachable peers. A contended host would fit: version 1 had its worst round, 6.83 s, just before, and the next
  run took 4.17 and 4.53 s. But version 1's busiest validator used only 12 core-seconds there, and neither steal time nor a profile
  was recorded, so a fault of the program is not excluded.
- **Protocol 2 against version 1:** the medians of six rounds are 4.35 and 4.58 s, a smaller difference than that between runs.
  Outside the two slow runs, the close is 0.1 to 0.3 s shorter. Egress is 15 to 23% lower.
- **Standbys now scale:** 5.3 to 7.0 s against 12.4 to 16.7 s on 6e572c8, with nobody uncredited. A model download takes
  0.7 to 1.3 s with them and 26.9 s without.
- **Without standbys,** 21 uploads of hospital 39 waited 6 s at gateway 59, and then moved on.
- **The first `ten-times` run failed by a mistake in its start.** The runners had 5 s for a setup of up to 40 s, so two hospitals
  started after the check-in of round 1. The second run allowed 50 s.
- **The second `ten-times` run has no check.** Round 1 was sampled for an investigation, which took 83.8 s. The run then
  outlasted the timeout of the measuring script, which had not yet copied the checker's input, and the record was lost with the
  machines. The merge reported 22,803 and 22,828 credits, with 1,197 and 1,172 dropouts. In round 2, with 400 answers being
  computed on each machine, the workstations of five hospitals logged 402 failovers of uploads from a slow validator. The receipt p99 was
  20.3 s, but the last receipt took 42.3 s. Validators used up to 1.53 and 1.60 GB in the first run, and 1.59 and 1.68 GB in the second.
- **The CPU of an answer** in the manual is the runners' additional CPU in round 2, divided by the credits of round 1.
- **Not run, for lack of machine time:** `close-bound`; `stragglers` with its three rounds and 45 s deadline, at MTU 60,000, or on version 1.

## Figures of version 1 that the manual no longer has

| Setting | Figure |
|---|---|
| One Zen 5 machine: `full-size`; `full-count` | 26.2 s; 7.5 s |
| From that `full-count`: ten times the parameters; four times the workstations | 8.8 and 9.9 s; 29.1 and 24.0 s |
| `full-size-skewed-silent`; `hundred-hospitals` | 101 s; 67 s |
| A workstation's round, with and without SIMD | 0.10 and 0.48 core-seconds |
| 200 workstations and 500,000 parameters on a busy machine: Flower 1.42; fedledger | 178 s; 0.78 s |

## Protocol 3

One run each, none left out, all with BBR and 40 ms. D has 60 machines of 8 cores, 1 Gbit/s and MTU 60,000. Its machine 27 lost
15 to 44 core-seconds a round to steal, against a median of 1, and had the last receipt in every round that was examined. It was
replaced after the `six-hundred` run of f4b40d6. The runs of b92a03e used the new runner and sampled 1 round in 1,000.
"ae53546+" includes the larger heap reserve of 73cd539. Every run on D passed its check with nobody uncredited.

| Run on D | Commit | Deadline | Check-in + ingest + close, in seconds | `median_round_s` |
|---|---|---|---|---|
| `full-size` | f4b40d6 | 8 | 1.00 + 2.61 + 1.15 = 4.76; 0.85 + 2.20 + 1.23 = 4.28; 0.88 + 2.88 + 1.26 = 5.03 | 3.77; 3.65; 3.94 |
| `full-size` | b92a03e | 8 | 1.49 + 2.95 + 1.49 = 5.94; 1.26 + 3.34 + 1.17 = 5.77; 1.03 + 8.85 + 4.22 = 14.11 | 4.39; 4.26; 4.83 |
| `full-size`, two layers | f4b40d6 | 8 | 0.95 + 4.92 + 2.47 = 8.34; 1.46 + 6.18 + 1.91 = 9.56 | 5.74; 6.41 |
| The same, investigated in 11.3 s | f4b40d6 | 8 | 0.94 + 4.52 + 1.54 = 7.00 | 5.56 |
| `standby-silent` | f4b40d6 | 12 | 1.06 + 3.84 + 1.82 = 6.72; 1.15 + 2.59 + 1.93 = 5.68 | 4.93; 4.72 |
| `full-size-silent`, fault in round 1 | f4b40d6 | 35 | 0.82 + 22.20 + 1.46 = 24.48 | 4.31 |
| `six-hundred` | f4b40d6 | 35 | 4.22 + 29.13 + 11.54 = 44.89 | 29.26 |
| `full-size` | ae53546+ | 8 | 0.67 + 2.05 + 1.22 = 3.94; 0.68 + 1.74 + 1.21 = 3.62; 0.87 + 1.75 + 1.30 = 3.92 | 3.53; 3.40; 3.65 |
| `full-size` | f4b40d6 | 8 | 0.66 + 2.51 + 1.26 = 4.43; 0.65 + 1.79 + 1.18 = 3.62; 0.71 + 1.75 + 1.27 = 3.72 | 3.51; 3.33; 3.51 |
| `ten-times` | ae53546+ | 25 | 2.52 + 14.08 + 5.93 = 22.53 | 18.66 |
| `six-hundred-faulty` | ae53546+ | 50 | 3.59 + 51.54 + 17.91 = 73.04 | 41.43 |
| far, `standby-skewed-liars` | ae53546+ | 25 | 1.82 + 7.68 + 4.59 = 14.10; 3.00 + 19.67 + 5.58 = 28.25 | 6.96; 8.32 |
| gray, `full-size` | ae53546+ | 20 | 1.96 + 12.88 + 2.84 = 17.68; 2.29 + 9.98 + 2.51 = 14.78 | 4.76; 5.04 |
| 60 hospitals of 40, 40,000 parameters | 49cb5ac | 20 | 0.63 + 0.82 + 0.81 = 2.25 | 2.12 |
| `six-hundred` | 49cb5ac | 35 | 3.49 + 36.14 + 13.01 = 52.63 | 28.98 |
| 1,000 hospitals of 40, 40,000 parameters | 49cb5ac | 20 | 6.72 + 8.48 + 6.93 = 22.13 | 17.47 |

- **Steal time explains a round like the earlier one of 30.6 s.** In b92a03e's round of 14.11 s, machine 27 waited 40 core-seconds
  for its host. That also makes the one comparison with b92a03e worthless.
- **Two layers cost 47 to 70% of `median_round_s`** and 49 to 104% of `round_s`, against the means of the first row. The target was
  30%. The median receipt doubles, from 1.7 to 3.3 s, because 38 workstations compute their evidence on the validator's cores.
- **`full-size-silent`:** 18 hospitals had their last receipt 10.7 to 13.0 s after the roster, and that of machine 27 after 22.2 s.
  The model download took 8.3 s instead of 26.9.
- **`six-hundred` waits for the last slot.** A member has 3 batches, and keeps the last for the deadline. In the faulty run two
  members had spent two while uploads still arrived, so the receipt p99 was 25 s and the last 51.5 s. A rule that kept the second last
  slot for a longer pause (7b509dd) was in the next run, in which three members still waited, so it is removed. The cause is that
  no gateway can tell the last arrival from a pause. Slots that accrue with time would remove it, and are not built.
- **Unmasking takes 10 s at 24,000 workstations with members,** against a whole close of 5.9 s without them. It is not profiled;
  the pair seeds may exceed the size up to which validators share them.
- **The busiest validator's CPU for each workstation** is 1.40 core-ms at 60 hospitals and 1.11 at 1,000.
- **far, round 2:** the receipt p99 was 6.6 s, and one slow hospital took 19.7 s. That is not diagnosed.
- **A first gray run never started,** because the machine with the slow disk was still deleting the previous run's files.

E has 4 cores, 100 Mbit/s and MTU 1,500, and a link's queue holds about 60 ms.

| Run on E | Commit | Deadline | Check-in + ingest + close, in seconds | Credits lost |
|---|---|---|---|---|
| `stragglers` | 0d0bf8a | 32 | 1.92 + 8.38 + 3.88 = 14.18; 2.34 + 7.87 + 3.44 = 13.64 | 0 |
| shared, `weak-hospitals` | 0d0bf8a | 42 | 2.63 + 17.79 + 5.43 = 25.84; 4.43 + 24.01 + 9.89 = 38.34 | 0 |
| `stragglers` | b92a03e | 32 | 1.88 + 6.36 + 3.40 = 11.63; 2.08 + 6.08 + 4.86 = 13.02 | 0 |
| mixed, `weak-hospitals` | 0d0bf8a | 50 | 4.45 + 30.56 + 53.57 = 88.58; 3.53 + 23.31 + 14.93 = 41.77 | 7 |
| `stragglers`, two layers, other machines | 69bbc3a | 36 | 2.64 + 12.27 + 4.30 = 19.21 | 0 |
| `stragglers` | 69bbc3a | 32 | 1.93 + 8.12 + 4.65 = 14.70; 2.30 + 7.71 + 3.62 = 13.63 | 0 |
| mixed, `weak-hospitals`, other machines | 69bbc3a | 50 | 4.46 + 18.35 + 17.96 = 40.78; 28.31 + 28.73 + 13.01 = 70.05 | At least 20, first at hospital 55 in round 1; not diagnosed |

[pacing.md](pacing.md) has the causes that traces showed, and the changes that followed. They did not remove the 2 s that
`stragglers` has lost in ingest. At 100 Mbit/s, two layers cost 31 to 41% of `round_s`, and 352 MB of egress instead of 316.
One machine had 54 to 61 core-seconds of steal in those rounds. These two runs passed the runner's checks; the verdict of
the independent checker was lost with the machines.
