# Scripted runs with real agents and power cuts

**Problem.** The earlier [fault runs on 60 machines](promise-check.md) used scripts outside the repository, and their reports needed
editing before a checker accepted them. No run had used real agents at the default settings. A model that wrote none of the protocol
code built `tools/fault-run.sh` and `tools/agent-run.sh`, and ran the checks below.

## Design

| Question | Choice | Rejected, on paper |
|---|---|---|
| Where do workstations run while 42 machines lose power? | On the 18 faulty machines, which keep their power and so the record | A runner that resumes. Its workstations would lose their secrets, so the round would abort instead of retrying under load. The upgrade run does cut the agents' power |
| How does a power cut hit a phase of under a second? | Each validator is stopped by a signal in that phase, and the cut follows | Fixed times, which missed the check-in before |
| What checks the sum of real agents, whose noise is random? | The trainer adds 10⁻⁴ on average, and each validator's model must have that mean within 8 standard deviations. By calculation, that detects one missing update of 2,400 at 5,000,000 parameters | Switching the noise off, which is not the default |

## Rehearsals

One machine of 32 cores, shared with other work. Each hospital had a network namespace, partitions dropped packets, and SIGKILL stood
in for the power cuts, so no unsynced write was lost.

| Run | Result |
|---|---|
| Default settings, 7 hospitals of 6 agents, 5,000,000 parameters, a validator killed in round 2 | 84 of 84 receipts; log, statement and model verified |
| Upgrade from b92a03e, 7 hospitals of 5, all killed in the uploads of round 3 | Round 3 `failed` and kept its 25 credits; 6 rounds published; 185 of 185 required receipts. A first schedule timed the cut by a sleep, hit round 4, and so failed its own list of healthy rounds |
| Memory of a validator, one of 4, with 40 agents | 3.8 GiB of summed PSS, so a machine of 4 GB is too small. An agent peaks at 86 MB |
| Fault run, 7 and 16 validators | All promises kept |
| Fault run, 20 validators, load average about 175 | **Failed,** and was cut off in round 5 |
| The same on later code, load average 27 to 62 | All promises kept |
| Fault run, 60 validators and 80 light gateways, with 0.14 cores for each validator | **Failed:** the check-in of round 1 did not end in 4 minutes |

The two failures show reactions that add load to an overloaded machine:

- Without a quorum, validators served 8,381 connections in 10 s, from about 600 workstations and light gateways. Peers lost each other to
  the stall timeout, and the first commit came 21 s after a restart. With 60 validators that never ended. This was not tested again.
- In a round with two layers, 387 uploads were refused in 20 s because the countersignature was late, and the round aborted.
  The gateway now extends that timeout, but the later run also had less load.

The outside checker knows only the founders' quorum, so it refuses these small runs after the removal. With 60 and 59 validators the quorum is the same.

## Faults of the runner

- **Runners evicted each other.** All use the auditor's key, and a validator keeps 8 connections of a key. In the first fault run on 60
  machines, each runner followed 19 further validators, and recorded its own evictions as outages. 11 were open at the end, so those logs were
  not exported, and no close counted as having a quorum. Only the outside checker noticed. Each runner now follows two, spread over
  the validators, and `promisecheck` fails that record. With a fault of the `"leader"`, all runners still ask the same two.
- **`all-crash` had no `close_s` in round 3,** whose validators all die between the result and serving it. The next round's last check-in now
  bounds that time.

## Scenarios on one machine

The runner, `promisecheck` and the outside checker judged each record. The load average was 25 to over 1,000.

| Commit | Scenarios | Result |
|---|---|---|
| b769145 | `hundred-faulty`: 100 validators, 33 faulty, 10,000 workstations | Both checkers pass; the runner was stopped after it had written the record. 8,823 credits; at most 13,042 descriptors in each of 3 runner processes. **715 correct workstations behind faulty validators got no receipt;** the most frequent refusals were other gateways' limits for remote workstations |
| 0f0af69 | The 12 of `scenarios/combined`; `generate --max-hospitals 13` with seeds 26110 to 26139; `smoke`, `garbage`, `too-few-survivors` | 45 of 45 |
| aa8d687 | `byzantine` and `crashes` at once, with about 8 cores for 60 validators | **Both failed.** `byzantine` kept the safety promises, but aborted a round, and 930 workstations of healthy hospitals lacked a receipt. `crashes` did not finish in 5 minutes |
| f90328d | Those two, one at a time; the 12; seeds 26200 to 26229; `smoke`, `members`, `two-giants`, `full-count`, `skewed` | 49 of 49 |
| e49d3b6 | The 12, after the first fixes of the sweep's failures | 12 of 12 |

The scenarios with 5,000,000 parameters were not run here. 15,998 simulated schedules on 0f0af69, and 4,998 with other seeds on f90328d,
had no failure. That is weak evidence: the whole sweep of 200,000 had 51.
