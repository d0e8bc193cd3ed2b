# `cycle_s`, and a baseline for large models

## Problem

The runner timed the model download after the run, when gateways had long been fetching, so the figure left out the slowest link.
It also reserved 2 MiB for each workstation, which is 50 GB at 24,000.

## Decision

One credited workstation of each hospital gets the next model. `model_download_s` runs from the end of `close_s` to the latest of them at a healthy hospital,
and `cycle_s` adds it to `round_s`. The reserve holds only updates. The report also has the validators' waits and the members' times.

| When a download starts | Effect (reasoned, only the last was built) |
|---|---|
| At the workstation's receipt | On one machine it takes CPU time from the close, so `round_s` is no longer comparable with earlier runs |
| When all processes serve the result | That includes members and verdicts, so an investigation would count as a download |
| **When the machine's healthy validators serve it** | Adds up to 50 ms of polling, and the copy within the hospital |

A member on 8 Mbit/s with a model of 1 MB gives a `model_download_s` of 1.07 s. With several runner processes, each waits only for its own validators.

## Baseline

One run each of the product at 7cfc81ec, with the ledger's default settings, on 32 cores and 125 GiB. **The machine was shared** with compilers and other tests, at a load average of 110 to 360
in the two finished runs, so repeat them before comparing. Both passed the independent check and lost no credit. Times are seconds.

| | `large-model-memory`, round 1 | 2 | `large-model-links`, round 1 | 2 |
|---|---|---|---|---|
| `check_in_s` | 0.08 | 1.41 | 2.47 | 5.58 |
| `ingest_s` | 22.65 | 23.38 | 44.44 | 24.07 |
| `close_s` | 7.20 | 7.90 | 32.58 | 32.14 |
| **`round_s`** | **29.93** | **32.69** | **79.48** | **61.79** |
| `median_round_s` | 26.73 | 30.64 | 55.48 | 60.67 |
| `model_download_s` | | 2.81 | | 0.78 |
| **`cycle_s`** | | **35.51** | | **62.58** |
| Median validator: closed to decoded | 0.0 | 0.0 | 20.4 | 28.9 |
| Decoded to unmasked | 2.6 | 2.6 | 0.8 | 1.5 |
| Unmasked to served | 4.2 | 5.2 | 1.3 | 1.1 |
| Busiest validator: core-seconds | 15.2 | 17.6 | 7.8 | 6.2 |
| Its memory; egress, MB | 2,895; 1,177 | 2,897; 1,177 | 403; 99 | 391; 98 |

- `large-model-memory` (7 hospitals of 6, 100 million parameters): ingest takes 72 to 76% of the round, and the simulated workstations use 42 to 48% of all CPU time.
  Hospital 6 uploads last, 2 to 3 s after the median. Most of the close comes after the unmasking.
- `large-model-links` (60 hospitals of 2, 4.5 million parameters, 15 Mbit/s): the median validator spends 20 to 29 s until it has decoded the sum. Round 1 also has two tails.
  Hospital 49 uploads 14.5 s after the median, and hospital 20 serves the result 10 s after it, and then holds the next check-in for 4.4 s.

## `foundation-tenth` did not finish

There is no `round_s` or `cycle_s`. Only [smaller copies](protocol-5-runs.md) show that a punctual workstation on the slowest link is credited.

1. With the default heap tuning, 120 gateways and the runner fault in their reserves at the start. That exhausted 108 GiB of available memory before round 1.
2. With `GOGC=15`, which turns the reserves off, round 1 ended. Available memory fell from 118 to 30 GiB, and free disk space by 24 GiB. The load average reached 1,050.
   A minute into the submit phase of round 2, after three validators were killed, available memory fell from 91 to 12 GiB and the run was stopped. Other jobs' share of that is unknown.
   Its ledger and the validators' logs were not kept.

Round 1 took 4 s for the check-in, **589 s for the submit phase**, whose deadline is 480 s, and 12 s for the recovery. So some gateway was not drained until 109 s after the deadline, or reached its bound.
Which one, and whether its workstations were credited, is unknown. The workstations logged 64 slow validators in the first minute, and no failed attempt in that round.
The build predates fce15e53, which fixes a collapse of the rate estimate on 3 Mbit/s links. That is a likely cause, but untested here. Repeat the run on an idle machine.
