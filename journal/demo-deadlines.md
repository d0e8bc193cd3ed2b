# The demo's deadlines

## Problem

With dropouts, every round waits out its submit timeout, so a long one makes the demo slow. A short one turns live
workstations into dropouts. Settings are fixed at founding, and the demo must run on 2 cores and on 32. The check-in phase
is no problem: everyone checks in, which ends it early. Workstations train before they check in, outside any deadline.

All runs below are 60 validators and 2,400 workstations on a 32-core machine that other work kept at a load average of
150 to 900. None shows a quiet machine.

## The timeout

| Rule | Timeout | Result |
|---|---|---|
| From the core count | 6.8 s | Two runs. Credited, of 2,280: 1,685, 2,280; then 1,455 and an aborted round with 707 |
| From a timed burst of local training, 24,000 runs' worth | 153 s | Measured in a load spike; uploads took 8.4 s |
| The same, 10,800 runs' worth | 21.9 s | 2,280 in both completed rounds; uploads took 5.2 s and 3.5 s. In a third, cut off by the run's timeout, they took 32 s |
| The same, 19,200 runs' worth (chosen) | 28.9 s; 81.8 s in a load spike | 2,280 in every round; uploads took 4 to 7 s |

The core count says nothing about slow cores or other load, and timing real work covers both. Uploads cost 54 to 104
core-seconds, and one training run about 20 ms, so 10,800 left a factor of two to four. I raised it after uploads on
2 cores took 73 s, guessing that a run costs 12 ms. That was too cautious: the final runs left a factor of six or more,
and most of a round is now the wait for the deadline. 10,800 was not tried together with `timeout_factor`. One sample of the
load is still a guess: a late workstation therefore counts as a dropout, and an aborted round is reported and skipped.

## Two cores

With `taskset` on 2 of those busy cores, 16 validators and 320 workstations finished rounds of 34 s with everyone
credited. The full count did not:

| Start of workstations | Check-in | Uploads |
|---|---|---|
| All at once | Not finished after 300 s: 54 leader changes, 9,272 connections dropped for 2 s of silence | Not reached |
| One hospital for each core at a time | Finished in 132 s | 745 credited after 350 s; stopped |

This is congestion collapse. Heartbeats and votes wait for a core longer than their fixed timeouts, and each timeout adds
a handshake or a view change to the queue. Pacing cures the check-in phase, where a hospital keeps its slot until it is
done. In the submit phase a hospital must give up its slot after 1.7 s to meet the deadline, but needs about 4 s, so the
queue grows again.

### Where the time went

A profile of all 60 validators in the paced check-in phase gave 21% to system calls, 18% to TLS handshakes and only 17%
to opening shares, which is the phase's real work. The logs showed 834 handshakes abandoned after 2 s and a new leader
about every 15 s. The validators also held 10.8 GB, as each keeps 128 MiB of garbage: more than a 2-core machine may have.

Each row is one run on 2 cores that other work also used at times. CPU time is that of all 61 processes.

| Version | Check-in | Its CPU time | Leader changes | Uploads | Validators' memory |
|---|---|---|---|---|---|
| Before: 2 hospitals at a time | 221 s | 397 s | About 17 | Stopped after 62 s | 10.8 GB |
| `timeout_factor` 16, `GOGC=100`, all at once | 121 s | 235 s | 0 | 2,280 in 73 s | 4.9 GB; 6.3 GB after unmasking |
| The same, 12 hospitals at a time | 138 s | 234 s | 0 | 966 in 81 s, on about one core; stopped | 4.6 GB |
| Final (factor 20, all at once), round 1 | 101 s | 166 s | 0 | 2,280 in 43 s | 4.9 GB |
| Final, round 2 | 79 s | 156 s | 0 | 2,280 in 42 s | 5.5 GB |

Pacing saves nothing once the timeouts fit, so only local training is still paced. `GOGC=100` accounts for the memory
and costs 9 to 10% of the validators' CPU time. With the factor, opening shares rose to 38% of the profile. I did not run
the factor and `GOGC` separately.

| Option | Verdict |
|---|---|
| Adapt to the process's own scheduling delay | The view timeout does already, and leaders still changed. Heartbeat intervals cannot grow on one side alone. Not extended |
| Back off after each spurious failure | Every one of 3,540 links per lane would pay for a failure first, and healing would slow down. Not built |
| Slow down the whole validator's clock | It would falsify deadlines and the times in the log |
| One configured factor (chosen) | The ledger, checkpoints and catch-up export no times and get a slowed clock. The rest scale their constants |

The work also exposed a race in the client: the write of the upgrade request could return after the first call had
suspended the read timeout, and resume it. A starved client then blamed the validator. A test now forces that order.

### Whole runs

| Cores | Load average | Factor | Submit timeout | Rounds | In all | Result |
|---|---|---|---|---|---|---|
| 2 | 100 to 270, on 32 cores | 20 | 283.8 s | 443 s, 404 s | 893 s | 2,280 credited in both |
| 32 | 100 to 170 | 4 | 28.9 s | Five of 39 to 42 s | 209 s | 2,280 in all five; accuracy 85.0% against 67.5% alone |
| 32 | 240 falling to 116 | 13 | 81.8 s | Four of 92 to 105 s | Cut off at 400 s by the run's timeout | 2,280 in all four |

None changed its leader. The second round on 2 cores cost 344 core-seconds, so its floor is 172 s; the rest is the wait
for the deadline. Five rounds on 2 cores, about 35 minutes at this pace, were not run.

### Interrupts

The demo stops the validators as soon as it is interrupted, yet in the collapsed state that took 188 s. The likely cause
is that its one process, with 2,400 busy workstations, gets the CPU share of one validator. With the factor, an interrupt
during uploads took 13 s.
