# Runs of protocol 4 on one machine

The machine had 32 cores. Unless noted, small tests ran beside each run. Each result is the first. "Checked" means that the runner and the outside checker passed.

## The fault run

`tools/fault-run.sh` ran with a network namespace for each machine, uplinks of 50 to 1,000 Mbit/s without delay, dropped packets for the partitions, and SIGKILL for the power cuts.

**60 validators, 20 members and 80 standbys (715e9b4).** All 6 rounds published, with 13,789 credits; checked. `promisecheck` kept 25 promises, and the longest close with a quorum took 9.6 s.

- **The first commit came 40 s after the split,** where `promisecheck` allows 5 s. It [did not apply that limit](bug-promisecheck-skipped-outside-splits.md), and now fails this record.
  In 20 of those seconds, 95,330 incoming connections ended with EOF, the load average was about 440, and validators kept losing each other.
  With 10 validators the delay was 0.5 s. That suggests that the reconnections of all clients saturate one machine, but it is not shown.
  A second run resumed after 2.2 s, and then had a gap of 16.6 s at a load average of 800. Its connections peaked during the split, at 4,300 a second, and fell to 700 within 10 s after it.
  Nearly all came from the workstations' machines, and EOF is also the normal end of a probe. With 20 validators on 8 cores, the delay was 1.1 s. The cause of the 40 s remains unknown.
- 183 workstations of four hospitals got no receipt; the outside checker counts 299. Both checkers excuse them, because the runners had recorded outages of their validators.

**The same at 9ec70e1.** All 6 rounds published, with 13,949 credits, and `promisecheck` kept 26 promises. The first commit came 4.4 s after the split.
The outside checker passes once the scenario lists the one-way partition, and excuses 113 workstations behind faulty or killed validators.

**10 validators (40afe5a).** All 6 rounds published, and `promisecheck` reported a block that one half executed 4.9 s into the split.
The split began 150 ms after a commit, and that half executed the block within 0.3 s of a change of leader. The other half accepted it after the split, and the logs agree.
The logs suggest that a late vote completed those that had crossed before the split. The checker [wrongly assumed](bug-promisecheck-rejected-late-votes.md) that this takes at most 2 s.

## Scenarios at ade128f

All are checked.

| Scenario | Worst `round_s` |
|---|---|
| `close-bound` with 500,000 parameters | 26.8 |
| `byzantine` | 15.9 |
| `crashes` | 20.9 |
| `members` | 2.2 |
| `two-giants` | 8.2 |
| `skewed` | 6.8 |
| `too-few-survivors` | 7.2 |

The longest close of `close-bound` took 22.3 s. The bound for that size is 98 s at 1 Gbit/s; the run had no link limit.

## Scenarios of the final code

These ran unchanged, one at a time, at 10994d2. Short runs of `replayed-check-ins` overlapped `garbage` and `mixed-links`.

| Scenario | Worst `round_s` | Result |
|---|---|---|
| `smoke` | 0.5 | Checked |
| `too-few-survivors` | 7.0 | Checked |
| `members` | 2.2 | Checked |
| `replayed-check-ins` | 3.1 | **118 missed credits**, [since fixed](bug-replays-spend-the-allowance.md) |
| `full-count` | 7.9 | Checked |
| `two-giants` | 6.4 | Checked |
| `byzantine` | 22.8 | Checked |
| `crashes` | 18.6 | Checked |
| `skewed` | 6.6 | Checked |
| `garbage` | 14.0 | Checked |
| `mixed-links` | 21.1 | Checked |
| `full-size` | 35.6 | Checked, with 13 GB of memory left |

`close-bound` with 1,000,000 parameters is checked at 9ec70e1, with 31 GB of memory left. Its longest close took 31.5 s without a link limit, and the bound for that size is 104 s at 1 Gbit/s.

These smaller copies ran at 821ec96, beside a sweep of the simulator and, for most, `make test`:

| Scenario | Reduced to | Worst `round_s` | Result |
|---|---|---|---|
| `standby-liars` | 50,000 parameters | 49.7 | Checked |
| `standby-silent` | The same | 73.4 | **6 uploads were late** |
| `standby-skewed-liars` | The same | 38.0 | Checked |
| `standby-skewed-silent` | The same | 56.6 | Checked |
| `stragglers` | The same | 10.0 | Checked |
| `weak-hospitals` | The same | 20.8 | Checked |
| `ten-times` | 10,000 parameters, 7,200 workstations | 21.1 | Checked |
| `six-hundred` | 10,000 parameters, 150 hospitals | 20.5 | Checked |
| `six-hundred-faulty` | The same, with only their faults | 31.6 | Checked |

A smaller model alone did not suffice at 28c147f, on a loaded machine. With 600 hospitals, a member did not become ready.
With 24,000 workstations, the runner gave up on round 1 after 2 minutes, at 4,259 credits and view 257. Both took about 100 GB.

## Combinations of the simulator's flags

`tools/sweep.sh` has few combinations. All 28, with 4 to 7 validators, gave 2 failures in 5,040 schedules at 40afe5a, and 4 in 6,720 at 8bd631e.
Three were [reordered heartbeats](bug-reordered-heartbeats-discard-check-ins.md), and three were errors of the checker. Each needed `--links` with another flag.

With 4 and 7 validators, 20,160 schedules at a130285 gave two failures: a [prolonged grace period](bug-restart-loops-prolong-the-grace-period.md)
and an [error of the checker](bug-simulator-store-bound-omitted-abandoned-blocks.md). Another 20,188 at 821ec96, from seed 9200001, gave none.

## Cost

The worst `round_s` of `full-count`, as the median and range of three alternating runs:

| Commit | Time | 275925f |
|---|---|---|
| 68e5690 | 7.3 (7.3 to 8.6) | 6.8 (6.8 to 7.1) |
| 40afe5a | 7.57 (7.31 to 7.79) | 7.33 (7.08 to 7.86) |
| 4506ed5 | 8.05 (7.82 to 8.11) | 7.63 (7.29 to 7.95) |
| 10994d2 | 7.71 (7.66 to 7.77) | 7.21 (7.14 to 8.70) |
