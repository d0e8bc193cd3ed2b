# The deadline for answers

## Problem

The deadline was `submit_timeout` and the end of the next round. An investigation costs more than a round, so honest hospitals
became overdue where many workstations share cores: in `two-giants`, in `skewed`, and with 400 workstations on 8 cores. The
simulator missed it because an answer takes no simulated time, and the promise check because it accepts `overdue` in a run with faults.

## Options

The deadline has one purpose: to take a workstation that cannot answer off the rosters. Only the last option was built.

| Option | Outcome |
|---|---|
| 10 minutes for each sampled round | A silent workstation just below the trigger keeps the model for 120 more rounds of 5 s. Skipped rounds keep the fault |
| A timeout from the work of all answers | The ledger does not know how many workstations share a core. Assuming all gives 2 hours |
| `submit_timeout` from the latest answer | A relay's pause grows to half of the elapsed time, and so exceeds any fixed gap |
| Extend only for answers of f+1 hospitals | Faulty hospitals cannot do that alone, but neither can the last giant |
| **One answer's work, or three times the time to the latest answer** | Silence extends nothing. Answering one by one gains at most 10 minutes or 16 rounds |

An extension can hold a roster: for each of the at most 4f skipped rounds, and when 4 investigations fall within 16 rounds. An
`over_budget` round gets none, because hospitals can cause those without a penalty ([silent-neighbors.md](silent-neighbors.md)).

The first version counted only an investigation's own answers. With every round investigated, those for round 2 waited behind
those for round 1, and 54 hospitals became overdue.

## The last f hospitals

[On 60 machines](promise-check.md#second-pass-on-457287c), the honest hospitals had answered for a skipped round after about
30 s. A flooder, which had overloaded its own machine, answered until 84 s, and 14 sources of garbage never did. The roster of
round 3 came 261 s after the result. The tests allowed that: they required only the bound of 10 minutes.

| Option | Deadline in that run, computed | Cost |
|---|---|---|
| Let the test wait for 10 minutes | 252 s | One hospital holds a consortium with short rounds for that long |
| No extension after a skipped round | 14 s | Most honest hospitals would have been overdue |
| No extension once at most f hospitals are pending | At most 90 s | The last giant is overdue |
| **That, but their answers count for `submit_timeout` plus their computation on one core** | The same | A few hospitals that are three times slower than both limits are overdue until they answer |

With the default `submit_timeout` nothing changes, since three times it exceeds 10 minutes. Sampled rounds keep the full
extension. f hospitals can still reach 10 minutes while an honest hospital has a workstation that never answers.

## Less work, and later

- [The kernel](sketch-kernel.md#second-attempt) needs about 0.6 of its former time with SIMD, and half without.
- A relay delivers to f+1 validators instead of all. On an overloaded machine its retry after 1 s probably reaches the others anyway.
- An answer uses half of the cores. Pausing it for the next round would stop the progress that moves its deadline, and an
  overdue workstation's check-in waits for it.
- The runner held answers until the check-ins were done, and then gave them all cores. Now they also get only an eighth during
  uploads and recovery. One answer at a time gave fewer than one a second at load average 300.

Only the kernel's gain was measured alone.

## Runs

One machine with 32 virtual CPUs, shared with other work. Every round is investigated.

| Scenario | Version | Load average | `overdue` | Result |
|---|---|---|---|---|
| `two-giants` | Before | 250 to 300 | 120 | Round 3 had no credit |
| | First version | 140 to 260 | 0 | Answers took 109 s. Rounds 2 and 3 aborted; the check-in of round 1 already took 13 s |
| | First version | 90 to 145 | 54 | See above |
| | Earlier investigations count, two runs | 77 to 270 | 0 | Failed: round 3 credited 1,849 and 2,129 of 2,272, after a check-in of 18 s |
| | And the runner pauses for check-ins | 30 to 110 | 0 | Passed. Answers took 46 and 40 s. The load was lower too, so the pause's own gain is unknown |
| `skewed` | First version | 145 to 155 | 0 | Passed. Answers took 55 and 49 s |
| `garbage` | Earlier investigations count | 80 to 200 | 3 sources | Passed |
| 13 hospitals of 40, 5,000,000 parameters, 25 s | The same | 55 to 155 | 0 | Passed. Answers took 40 and 38 s |
| `full-size` | Final | 110 to 150 | Not read | Stopped after 7 minutes, with 2,017 of 2,276 answers after 220 s |

## The library's stored updates

With a key from a seed, or a read-only key directory, updates stayed in memory. Refusing such a configuration would break all
those programs. They now use the user's state directory, and masking fails only if that cannot be written either.

## A quorum that could order nothing

Seed 4830 with 4 validators and `--investigations` made an honest hospital overdue. One validator was down, and a new one sent
heartbeats for 3 s before it had its snapshot. The answer timer counted that time, while the answer waited behind a certificate
that could not be ordered. The timer now counts only peers that have reached the investigated round.
`TestAnswerTimerPausesWhileTheQuorumNeedsAJoiningValidator` replays that seed.

The notice could instead wait for the answers in its validator's relay. That would let a faulty hospital add a relay's pauses to the
deadline, so it was not built.
