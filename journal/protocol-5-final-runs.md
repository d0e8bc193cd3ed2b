# The final runs of protocol 5

## Questions for many machines

One machine cannot answer these, because the updates of a round are 48 to 480 GB, and only a real power cut tests `fsync`.

1. Does `ten-times` keep every credit with the new rules for crowded uploads, at all 60 hospitals?
2. Do `six-hundred`, `six-hundred-faulty` and the scenarios of 60 machines still pass, and what does the wait for closure records cost there?
3. Does `foundation` still close faster than a central server could?
4. Does every promise hold through power cuts and a partition?

The product is aeef1ccb in all runs. Each ran once, and none was discarded. *The checker* is the independent program that recomputes a run's files.

## 60 and 120 machines

Machines of 8 cores, 1 Gbit/s and 40 ms, as in [the earlier tables](where-the-time-goes.md). These hosts were contended like those of the first table:
the worst machine lost 190 to 220 core-seconds of a `six-hundred` round, and the unchanged unmasking took 11 s, against 6.2 s on the second table's hosts.

| Scenario | `round_s` | `median_round_s` | The checker |
|---|---|---|---|
| `ten-times`, workstations on a second machine | 200.9, 174.8 | 125.0, 111.2 | **Refuses the report**; see below |
| `six-hundred` | 46.1, 46.8 | 31.8, 36.7 | Passes |
| `six-hundred-faulty` | 51.5 | 36.6 | Passes |
| `full-size`, four rounds with a deadline of 8 s | 14.6, 10.4, 9.4, 11.9 | 10.8, 4.8, 5.0, 5.7 | Passes |
| `full-size-silent`, deadline of 30 s | 15.8, 18.0 | 10.7, 7.1 | Passes |
| `standby-silent` | 18.6, 11.4 | 12.2, 8.2 | Passes |
| `standby-liars` | **The runner hung.** With its fix: 18.2, 12.1 | 9.4, 7.0 | Passes then |
| `standby-skewed-liars`, with that fix | 26.1, 17.6 | 12.1, 7.5 | Passes |
| `standby-skewed-silent` | 20.6, 16.7 | 11.5, 8.4 | Passes |
| `stragglers` | 10.1, 6.9, 6.2 | 8.0, 5.6, 5.3 | Passes |
| `weak-hospitals`, without weak machines | 8.7, 6.7 | 7.0, 5.3 | Passes |

**`ten-times` lost no credit.** Its history has 45,631 receipts and 2,369 scripted dropouts, and no other outcome, and the runner's own checks passed.
The checker refused the report, because the runner lists an external validator as faulty when it does not answer: three did not, for 0.2, 2.1 and 5.7 s of round 2.
With that list emptied, it refused because no workstation of one of the three had downloaded the model, which the runner does not ask of a faulty hospital. So no run of the checker accepted it.
The round is slower than the 107 s that lost credit, because it now waits for its slowest hospitals. The machine of one of them lost 380 to 430 core-seconds.
The uploads ended 71 and 58 s after the deadline, and `round_s` counts that time in both `ingest_s` and `close_s`. From the opening, the result took 130 and 117 s.

**The hang** was a fault of the runner. While no client waits, a standby asks only its own validator for the model, so that the model enters the hospital once.
The standby of a validator that withholds data therefore has none, and the runner waited for it after both rounds had published. Four validators on one machine reproduce it.
The runner now exempts that standby (6c9fba27), and the case "withholding validator" of `TestStandbyFaultsCostNoCredit` hung before.

### Where the time goes

Seconds from the opening. The percentages are of a hospital's mean time in the phase.

| Job and phase | 50% | 90% | Last | Computing | Stolen | Sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| **`full-size`**, round 3: 9.4 s, limit 2.5 s | | | | | | | | | |
| Check-in | 0.43 | 0.52 | 1.24 | 38% | 17% | 13% | 19% | 45% | The same three machines end each phase. The worst lost 44 core-seconds in the round |
| Upload, to the receipt | 3.12 | 3.62 | 6.13 | 55% | 14% | 29% | 9% | 20% | The same three |
| Unmask, after the deadline at 9.2 | 10.80 | 10.83 | 11.18 | 76% | 10% | 5% | 2% | 14% | Two of them |
| Result served | 11.06 | 11.08 | 12.46 | 32% | 13% | 9% | 30% | 53% | Two of them |
| **`six-hundred`**, round 2: 46.8 s, limit 17 s | | | | | | | | | |
| Check-in | 2.6 | 3.1 | 8.5 | 49% | 15% | 23% | 10% | 32% | Two of them |
| Upload, to the receipt | 24.0 | 28.6 | 34.1 | 74% | 11% | 38% | 11% | 21% | Members' machines, with 360 workstations on 8 cores |
| Unmask, after the deadline at 43.5 | 55.8 | 55.8 | 55.9 | 94% | 4% | 2% | 2% | 3% | No tail |
| **`ten-times`**, round 2, on the workstations' machines | | | | | | | | | |
| Upload, to the receipt | 43.6 | 71.8 | 107.0 | 25% | 11% | 1.5 Gbit/s | 0% | 10% | Not isolated. They include the machine that lost most cores, and a validator that did not answer |
| **`foundation`**: 186.5 s, limit 144 s | | | | | | | | | |
| Upload, to the receipt | 84.4 | 130.5 | 137.0 | 31% | 16% | 59% | 6% | 18% | Slow links |
| Aggregate's download | 152.2 | 169.4 | 185.0 | 44% | 15% | 1% | 13% | 5% | The same; the mean link is 88% busy |

What stands in the way is unchanged: the slowest machine, whose updates exist nowhere else, [the f+1 expansions of the unmasking](unmasking-bound.md), and the simulated workstations' shared cores and links.

### Is it the hosts or the code?

`full-size` with three rounds alternated with 754a0629 on the same machines. That commit has neither the wait for closure records nor the last changes of CPU use.

| Commit | Round 1 | Rounds 2 and 3 | Their median | `close_s` in those |
|---|---|---|---|---|
| 754a0629 | 7.9, 11.8, 12.5 | 8.9, 8.0; 6.9, 7.8; 8.5, 7.9 | 8.0 | 1.86 to 2.30 |
| aeef1ccb | 12.0, 14.3, 14.4 | 8.7, 8.1; 8.4, 7.8; 9.8, 8.2 | 8.3 | 1.89 to 2.17 |

Later rounds differ by less than their spread, so the hosts explain the difference to the 6.1 s of the second table. **The first round was 2 to 4 s slower in each pair, and the cause is unknown.**
The tables for share keys, which are built once, and the runner's larger heap reserve are candidates.

## `foundation`

A copy with one round, the three kills and no dropouts, on the 49 machines of [the earlier runs](foundation-runs.md). Both passed the checker with all 500 credits.

| Setting | Check-in + ingest + close + download | `cycle_s` | At 1b5e87cc |
|---|---|---|---|
| `update_bits=15` | 9.6 + 70.5 + 7.5 + 38.4 | 126.0 | 115.0 |
| Default | 3.4 + 133.6 + 9.4 + 40.1 | 186.5 | 180.6 |

The packed run was the first on its machines, and half of its hospitals had checked in after 0.7 s. Its last check-in, at 9.8 s, explains most of the difference, and its cause was not traced.

## Power cuts

`tools/fault-run.sh` ran with seed 46001 on 60 machines of 2 or 4 cores: 80 hospitals with standbys, 18 faulty validators, and garbage in two rounds.
The other 42 machines lost power in check-in, uploads and recovery. One machine was cut off one way for 5 s, and the consortium was split 30/30 for 12 s.
**`promisecheck` found all 26 promises kept.** Six rounds published 13,981 credits, no correct workstation behind a faulty validator lacked a receipt, and the first commit came 2.8 s after the split.

## Against earlier versions

Three runs of each commit alternated on an idle machine of 32 cores, each with its own runner. All passed the checker. Semicolons separate the runs of `round_s`.

| Scenario | Commit | Runs | Median | Median `close_s` | Core-seconds |
|---|---|---|---|---|---|
| `large-model-links` | 1aee754 | 89.6, 93.7; 67.6, 64.4; 63.3, 59.5 | 66.0 | 29.4 | 754 |
| | aeef1ccb | 44.9, 45.6; 45.7, 44.1; 45.1, 46.2 | 45.3 | 19.7 | 600 |
| `full-count` | 1aee754 | 8.1, 9.5, 9.9; 7.3, 7.5, 6.9; 7.0, 7.6, 7.4 | 7.5 | 1.48 | 227 |
| | aeef1ccb | 10.1, 8.3, 7.3; 7.3, 6.9, 7.2; 7.9, 8.4, 8.5 | 7.9 | 1.82 | 230 |
| `full-count` | ba15ba3 | 18.3, 16.4, 13.4; 14.7, 16.0, 16.2; 13.8, 12.2, 13.1 | 14.7 | 2.12 | 413 |
| | aeef1ccb | 7.9, 9.0, 9.1; 7.9, 7.7, 7.3; 8.2, 8.7, 8.1 | 8.1 | 1.83 | 237 |

The first run of 1aee754 waited 1,062 s for the host. Without it, the ratio for `large-model-links` is 0.71 instead of 0.69.
`full-count` is within the release's range, but its close is 0.3 s [slower](regression-of-full-count.md).

## The outside scenarios on one machine

Each ran unchanged and once on 32 cores, with the runner of 6c9fba27. **All 21 passed the runner and the checker at the first attempt,** as did `full-count` and `large-model-links` above.
Each ran alone, except that the small runs below used the idle wait of `foundation-tenth` for its last deadline.

| Scenario | `round_s` |
|---|---|
| `byzantine` | 18.2, 16.0, 16.0 |
| `crashes` | 9.0, 10.1, 18.8, 17.8 |
| `failover-burst` | 5.2 |
| `failover-spread` | 8.8 |
| `first-round-standby` | 0.4, 0.6, 0.5 |
| `foundation-tenth` | 142.8, 146.0 |
| `full-size` | 46.3, 44.1 |
| `garbage` | 3.6, 3.4, 10.5, 10.1, 13.8, 9.6, 14.1, 8.6, 8.1, 7.8 |
| `large-model-memory` | 24.1, 33.9 |
| `members` | 1.7, 2.0, 2.3, 1.5 |
| `members-bytes` | 46.8, 48.2 |
| `members-count` | 7.0, 7.5 |
| `mixed-links` | 14.3, 14.5 |
| `replayed-check-ins` | 0.8, 1.2, 1.2, 3.9, 2.9, 1.1, 3.7, 2.8 |
| `silent-links` | 2.9, 10.8 |
| `silent-links-standby` | 3.0, 4.3 |
| `skewed` | 7.6, 7.9, 7.1 |
| `smoke` | 0.4, 0.5 |
| `too-few-survivors` | 5.4, 5.5 |
| `two-giants` | 6.7, 6.5, 6.3 |
| `uneven-links` | 10.6, 11.3 |

`full-size-silent`, `stragglers` and `weak-hospitals` would fit one machine, and ran only on 60.

**`full-size` is 15% slower than the release on one machine.** A copy with one round and a deadline of 45 s took 44.2, 41.9 and 44.4 s at 4cb3ce9c, alternating with 38.2 and 38.3 s at 1aee754,
whose first run exceeded the 130 s allowed. The close took 14.1 to 15.4 s against 11.7 to 12.2. The model's download, which follows it, fell from 5.5 to 0.5 s. The cause was not isolated.

## Further hangs of the runner

38 small scenarios tried each of 11 faults at a validator and, where it applies, at a member, with standbys or packing. 36 passed the checker.
The other two hung, both with a partition that never heals: the runner awaited the standby behind it, because only the validator has the fault in its record.
That standby is now exempt too, and both pass. `TestRunEndsWithAStandbyBehindALastingPartition` hung before.

## An intermittent test

`TestLyingStandbyCostsNoCredit/flood` failed in CI at 4cb3ce9c. Its scenario then failed in 1 of 12 runs at that commit, and in 1 of 12 at 754a0629. Every round of these 25 runs credited all 13 workstations.
In most runs some receipt came 25 to 34 s late, and the runner ends its calls 30 s after the last round. The flooder uses the keys of its hospital's workstations, and reads no responses on some connections.
The likely cause, which was not traced, is that those connections hold the workstation's request slots until the transport's stall timeout of 30 s. The test is unchanged.
The [trace](bug-unread-response-delays-receipts.md) later showed that they held memory.
