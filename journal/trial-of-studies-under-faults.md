# A model's trial of studies, queries and the halt under faults

Earlier [fault runs of studies](study-runs.md) had no queries, trainers, standbys or real agents, and the [ordered halt](ordered-halt.md) had run on processes only with one study.
A model that had written none of the code followed the manual. Its scripts are in `python/tests/study_trial`.

## Setup

7 validators, 2 members, 2 standbys and 18 agents ran on 6 cores of a machine with a load of 50 to 440. Half of the Python trainers used the socket, and half were commands.
There were five studies of 20,011 parameters: `default`, and one each with `exact`, `cohort`, `differential` and `update_bits=15`. Three queries were exact, and one had noise.
The studies had timeouts of 3 s for the check-in and 8 s for the uploads, and the queries their defaults. Each trainer records its model and its update, which follows from that model and its name.

| Script | Faults |
|---|---|
| `run_faults.py` | Eight steps, each in the uploads of a chosen study or query. They kill, pause, isolate or wipe validators, members, standbys and agents. One kills all validators, and one splits them 4 to 3. The lead then rolls the study with noise back |
| `run_halt.py` | A halt that is approved in the uploads of a round with noise, beside a wiped validator and a waiting proposal. In the halt: a restore from a backup, a wiped member and standby, and SIGKILL for all gateways and 12 agents |

## Promises

`check.py` uses none of the product's Go code. It compares Merkle roots, but leaves the signatures to `audit verify`. With `--mutations` it must detect 18 falsified records, at least one for each check but the last.

| Promise | Check | Cases in the final fault run |
|---|---|---|
| One log | All validators' copies agree, and rounds are consecutive | 8 |
| A receipt is final | Its entry and its checkpoint's root are in the final log, with 5 signers | 1,602 |
| One credit in a round | Names are unique, and match the result's count | 110 |
| An agent's outcome is true | It is `finalized` exactly if the log has the credit | 1,098 |
| Statements add up | Each study's samples are recomputed | 135 |
| Trainers get the certified model | One digest has one content, and each credited workstation has trained the round's model | 2,066 |
| The sum is that of the credited updates | Recomputed from the plaintext, within the documented rounding error | 64 |
| So is a packed sum | A squared error of at most 0.1% | 19 |
| The noise is as charged | Its deviation is within 2.8% of the formula's, and the credited hospitals cover it | 36 |
| A release has t+2 hospitals, or the whole cohort | Also, only consenting workstations are credited, and an abort keeps the model | 220 |
| Outsiders get nothing | No task, export or answer, and no artifact on a light gateway's disk | 1,222 |
| A query has one release, with the right totals | Recomputed from the rows. An overlapping exact query is refused | 15 |
| Nothing refunds a budget | The log's sum, the agents' files and the validators' metrics, sampled each second | 5,120 |
| A due study waits for one round of each other | For `default` | 83 |
| A punctual workstation is credited | Unless it or its member's gateways had failed, or it missed the roster behind another study's trainer or a failed gateway | 880, **2 violated** |
| All studies recover | No round fails, no process exits, and each study has a full round after the faults | 174 |
| A halt keeps the log, budgets, votes and later proposals | Also: one checkpoint, refused changes, served models, and its notice at members, standbys and agents | 61, in the final halt run |

## Runs

| Commit | Run | Rounds | Credits | Result |
|---|---|---|---|---|
| 754a0629 | Faults, at fixed times | 86 | 842 | No violation, before the check of credit existed. Most faults fell into a check-in, so the script now waits for the uploads |
| 754a0629 | Faults | 109 | 1,094 | No violation |
| 754a0629 | Halt | 52 | 506 | **A study [missed its first round after the halt](bug-study-misses-the-round-after-a-halt.md).** Reading the log showed that. The check of credit was then added, and reports 10 violations |
| 19ff7353 | Halt | 53 | 538 | No violation |
| 19ff7353 | Faults | 109 | 1,080 | No violation |
| aeef1ccb | Faults, the final run | 110 | 1,053 | **2 violations of credit,** and none of another promise. All 18 falsified records were detected |
| aeef1ccb | Halt, the final run | 48 | 486 | No violation |
| aeef1ccb | `scenarios/studies-smoke.json` | | | Passed, with 7 published rounds |

Both violations are in one round without an injected fault, while other tests raised the load toward 400. Two Python commands took 10 s to start, and wrote their updates
0.9 and 0.5 s before the deadline. One agent saw its command end only after the round. The other's record does not show when it did. The check assumes punctual trainers, so this
is probably no broken promise. The run was not repeated, and the check was not changed. It exempted 20 more lost credits: 4 of failed agents, and 16 for its other reasons.

Two further attempts ended early, by mistakes in the scripts. Such mistakes also cost the first run its last exports and most of its samples of budgets.

## Other rules

These runs had 4 validators, and scripts that are not kept.

| Rule | Run | Result |
|---|---|---|
| The halt | Its round belonged to a query with noise, then to an exact one, with restarts of a member and two agents | Both were answered after the halt, and the budget was charged once |
| | A member and a validator, added just before it, first started in the halt | Both became ready, and the validator's vote counted |
| The renewed wait | Four studies with rounds of 12 s, beside one with timeouts of 3 s | In 105 s, three agents connected only to their own gateways, and logged no slow validator |
| | Two gateways were paused, and later isolated, for 70 s | Their two workstations had 7 of 8 credits. **The eighth was lost to [a closed circuit breaker](bug-download-closes-the-circuit-breaker.md).** After its fix they had 8 of 8 |
| The budget's alerts | `default` and a study had 14 rounds each, of which 4 and 3 aborted after uploads | After each round, the validator's metrics equalled the remaining rounds of an agent that had uploaded to all, down to 0. Prometheus did not run |
| The vectorized sampler | 8 rounds of 1,000,003 parameters with zero steps, for both units, and hospitals of 1 to 3 workstations | The deviation was 1.0011 to 1.0021 times the formula's with `GOEXPERIMENT=simd`, and 0.9995 to 1.0021 without. The standard error is 0.0007, and the margin of the sensitivity 0.001 |
| Fixes up to aeef1ccb | A member as the lead, a workstation's standby, two overlapping exact queries | A lead's command waits, and is logged once. A member's study metrics are steady. `doctor` names the aborts of `default`, and `study show` counts aborted rounds. A hospital joins only one of the queries, and the other after leaving. Revoking the workstation revokes its standby |

In the sampler's 16 rounds, the mean, skewness, kurtosis, the variance at each index modulo 64 and the correlation with the previous round were within 3.7 standard errors.
The largest autocorrelation among 500,000 lags was 4.7, and that of the squares 5.3, where chance gives about 4.6.

## Observations

- Once too many agents have spent their budgets on aborted rounds, `default` aborts each round while the ledger has budget left. `model history`, the metrics and the agents say why. `doctor` reported nothing at 754a0629, and now names the aborts.
- With one trainer at a time, a Python command that took 3 s to start made its workstation miss another study's check-in of 3 s, more often at a higher load. The manual states that wait.
- From the code, an agent gives the reason "the round ended before the roster arrived" also if it has the roster, and its trainer returns just as the round ends. One of the two violations has that reason. A test reproduces it, and it is a [known issue](../docs/known-issues.md).
