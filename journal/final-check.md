# Schedules and scenarios on the final protocol

All ran on one 32-core machine beside other jobs, so they give verdicts and no times.

## A million schedules

`tools/sweep.sh` ran in 20 shards and 16.9 core-hours: 850,000 schedules on f04fe1e and 150,000 on 2021fa1. 900,000 have one round
and four validators, so they test no change of epoch and no pruning. 80 have 60 validators.

One failed: seed 4830 with `--validators 4 --investigations`, on f04fe1e. [The answer timer](investigations-with-answers.md#a-quorum-that-could-order-nothing)
was at fault. The 850,000 were not repeated after that fix and the [one to payload retries](review-of-backoff-and-early-repair.md).

## Scenarios, on ff063b4

| Scenarios | Checks | Result |
|---|---|---|
| `generate --max-hospitals 22`, seeds 410000 to 410029 | Runner, scenario checker, `promisecheck` | 30 of 30 passed |
| `smoke`, `garbage`, `too-few-survivors`, `crashes`, `byzantine`, `full-count`, `skewed`, `two-giants`, `full-size`, `full-size-silent`, unchanged | Runner, scenario checker | Each passed once. `byzantine` and `full-count` had a sampled investigation |
| `stragglers`, unchanged, on 37744c8 | The same | Passed once |

## A race that the tests found

`TestEachKindOfDamagedFileIsReportedAndRefilled` failed once. A compaction found corruption while the records opened. The abandoned
opening ran on and removed the temporary file of the corruption marker, so the validator exited instead of refilling. Temporary files
are now removed only after a successful opening. `store.TestAbandonedOpenDoesNotRemoveTheCorruptionMarker` failed before.
