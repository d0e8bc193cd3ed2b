# The cost of bursts

## Question

[Rounds whose updates come at once](runs-with-spread-arrivals.md#what-bursts-pay) were 3 to 12% slower at 168d17a1 than at 46c444ff. Does that repeat, and do the kept heap reserve or the uploads' pauses and windows cause it?
What do the bug fixes after e9f50bfd cost?

**No cause was isolated, and no code changed.** `large-model-links` is 1% slower, and contended copies of `full-size` ingest 4 to 7% slower. The bug fixes cost `late-arrivals` nothing and `full-count` about 3%.
`foundation` and `full-size` were not repeated on many machines.

## Method

Each comparison ran on an idle machine of 32 cores, with the builds alternating. Each cell lists three runs in their order. All passed the runner's check, and none was discarded. `tools/promisecheck` was not run.
The copies of `full-size` have fewer hospitals, no dropouts and a deadline of 30 s. Busy loops of the shell take cores from all hospitals alike, whereas a hypervisor slows single machines.

## `large-model-links`

| Figure | 46c444ff | 918055ad |
|---|---|---|
| `round_s`, round 1 | 44.8, 46.5, 45.3 | 46.3, 47.2, 44.9 |
| `round_s`, round 2 | 46.4, 45.1, 45.4 | 45.4, 46.9, 46.9 |
| `check_in_s`, round 2 | 1.39, 1.40, 1.68 | 1.93, 2.58, 2.17 |
| A copy with 1,200,000 parameters and three rounds, against 7d2c7e45: the worst `round_s` | 15.0, 15.9, 15.1 | 15.1, 16.3, 15.7 |
| Its `check_in_s`, the mean of rounds 2 and 3 | 1.34, 2.07, 1.66 | 1.60, 1.44, 1.75 |

The median of the worst rounds rose from 46.4 to 46.9 s, and the runs of one build differ by about 1 s. The second check-in was slower in each run, at the last hospitals only, but the copy did not repeat that.

## Copies of `full-size`

Ten hospitals of 40, as means of six rounds:

| Figure | Busy loops | 46c444ff | 918055ad |
|---|---|---|---|
| `ingest_s` | None | 3.44, 3.61, 3.26 | 3.33, 3.65, 3.57 |
| | 32 | 6.46, 6.19, 6.16 | **6.98, 6.67, 6.42** |
| `check_in_s` | None | 0.15, 0.15, 0.16 | 0.16, 0.16, 0.15 |
| | 32 | 0.32, 0.30, 0.28 | 0.32, 0.32, 0.28 |
| Core-seconds of a round | None | 107, 106, 101 | 104, 112, 110 |
| | 32 | 95, 94, 92 | 103, 100, 93 |

With the loops, the ingest was slower in each pair, by 7% on average, and used 5% more processor time. The slower check-in of the 60 machines did not appear.

## The suspects

- **Pauses (ce448d03)** need 64 workstations in the hospital's roster. These scenarios have 2 and 40, so no upload pauses.
- **Scaled windows (6e0a645b)** lack that condition. `uploadLimit.update` sets them once more than 24 uploads run and an eighth have stalled, which a starved processor can imitate.
  That cannot happen in `large-model-links`, but it can in `full-size`. The variant requires `isEnabled` there.
- **The kept reserve (1a2524c8, b8dc9e5d)** changes only what happens after 30 s with under 128 MiB of allocations. The variant calls `KeepReserve(false)`.

Four hospitals of 40, which gives each the 8 cores of `full-size`, as means of five rounds. Each build also printed when a gateway detected a congestion, and the three later builds ran in random order.

| Build | `ingest_s`, no loops | `ingest_s`, 80 loops | Its core-seconds in all | Its congestions |
|---|---|---|---|---|
| 46c444ff | 1.27, 1.35, 1.40 | 3.43, 3.49, 3.54 | 164, 167, 174 | 0, 0, 0 |
| 7d2c7e45 | 1.31, 1.52, 1.30 | 3.75, 3.47, 3.63 | 170, 169, 174 | 1, 0, 3 |
| Without scaled windows | 1.34, 1.50, 1.32 | 3.63, 3.77, 3.30 | 173, 173, 164 | 2, 2, 1 |
| Without the kept reserve | Not run | 3.22, 3.51, 3.56 | 163, 170, 163 | 0, 0, 1 |

The windows were the best guess, and their removal gained nothing measurable. Gateways do take contention for a congestion, in up to 3 of a run's 20 rounds of a gateway, but the runs without scaled windows are as slow.
The variant was not kept: a hospital of 25 to 63 on a slow shared link may need those windows, and that was not measured.

The last row does not test the reserve, because its runs ended before the first idle check at 30 s. It is in effect a repetition of 7d2c7e45, and shows the noise: 3.22 to 3.75 s for the same behavior, around all runs of 46c444ff.

### What stands in the way

The difference on one machine is smaller than that spread of 15%, so three runs cannot attribute it to a commit. Neither copy has the 60 machines' few much slower hosts.
The next steps are to count the congestions on those machines, and to compare profiles of the ten hospitals for the 5% of processor time.

## The bug fixes after e9f50bfd

| Scenario and figure | e9f50bfd | 43969833 |
|---|---|---|
| `full-count`, the worst `round_s` | 8.0, 7.5, 7.7 | 7.8, 8.2, 8.0 |
| Its mean `check_in_s` | 3.00, 2.88, 2.93 | 3.03, 3.27, 3.16 |
| `late-arrivals`, `close_s` of round 1 | 7.6, 7.9, 7.8 | 7.6, 7.8, 7.9 |
| Round 2 | 9.6, 9.2, 9.1 | 9.4, 9.1, 9.2 |
| Round 3 | 21.3, 20.9, 21.0 | 21.0, 21.0, 20.8 |
| `model_download_s` | 12.1, 12.2, 12.5 | 12.1, 12.3, 12.4 |

The check-in of `full-count` is 0.2 s slower, for a cause that was not examined.
The six runs of `late-arrivals` shared the machine, and started 6 s apart with alternating builds. Their first close is 0.7 s above that of [earlier runs alone](runs-with-spread-arrivals.md#late-arrivals), so they compare only with each other.

One run of `upload-floods` at 43969833 took 5.2 and 5.0 s without the flood, and 8.6 and 8.0 s with it. That is a ratio of 1.6 for a limit of 2, against [10 before its fix](bug-upload-flood-holds-honest-gateways.md).
It kept every credit, and a validator used at most 1,361 MiB. That earlier run's rounds without the flood took 3.0 s; the two were not alternated.
