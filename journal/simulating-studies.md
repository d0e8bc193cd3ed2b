# Simulating privacy policies and studies

## Problem

No schedule had an agent's accountant, an exhausted budget, a cohort, a refusal, a repeated round or a second study. A model that had written none of
the code of studies added them, as `--policy` and `--studies`. Both combine with every other flag.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where do expectations come from? | The log and the plaintexts: consents, tasks, models and releases are rebuilt from entries | Reading `round.Snapshot`, which would repeat the product's mistakes |
| Which accountant? | The agent's, moved into package `submission` | A model of it, which cannot find its faults |
| What is starvation? | A study gets two rounds while another is due, a round waits beyond the earliest due time, or a study has not had 2 rounds after 200 | A time limit alone. Most runs last 1 to 3 virtual minutes, so it would never be reached |
| How are leaks found? | Random requests with outsiders' keys, and a search of each message to a member for the study's tensor name and trainer | A list of message types, which misses a new one |
| Failed rounds and restores | Package `quorumloss`, with a budget or a study | The simulator, in which a failed round is a violation |
| Who checks the auditor? | Each sweep ends with the offline audit of its log | |

## Findings

One fault of the product: a lead's query inherits its study's configuration, which the auditor did not know. It called an honest log tampered.
It also did not compare the query's own values with the delegation. Both are fixed.

All other failures were the simulator's:

| Failure | Cause |
|---|---|
| A released round although all updates were clipped | An upload through another hospital carries no norm report |
| A credit was promised to a workstation outside the cohort, or to one that had dropped out | The promise ignored eligibility, and a task could renew it |
| An acceptance that no operator had signed, and a check-in against a refusal | A faulty validator had falsified its own hospital's acceptance |
| A panic in the record of batches | A forged batch named an update of another model's length |
| The bound on the disk | It had no allowance for a faulty lead's 64 actions in a round |
| No progress | Study 0 could not train, and the only other study was idle. Nothing was waiting |
| The close bound, by 5 s, with a twin standby | The check followed each twin's heartbeats apart. A validator sees one key, so the two feign a failure, which the guarantee allows. **This changes an earlier check** |

## Can the checks fail?

Each of these mutations failed a schedule or an attack. Those with an asterisk were tried once, and are left to faster tests in CI.

| Mutation | First violation |
|---|---|
| The agent trusts only the ledger | An aborted upload is refunded; after a restore, a workstation masks 9 updates of 8 |
| The agent trusts only its disk* | A lost disk refunds the budget |
| A failed round is free | The restored log lacks a charge |
| Half of the variance* | A release has rho = 0.017 of 0.01 |
| Weights are not frozen*; one outlier repeats a round* | The cohort's weights; the clipped honest hospitals |
| Any member gets artifacts; any client reads a study | A model reaches an outsider |
| The first due study always wins | Study 0 overtakes twice |
| An idle round has no deadline | The round waits 49 s. Beside a faulty lead this passed, because its changes ended the idle rounds, so a test now has the idle study alone |
| t+1 hospitals suffice; consent outlasts its terms; exact queries overlap | The attacks of package `privacy` recover the update |

Letting a hospital outside the terms join exposed nothing in the attack on it, so that test relies on its control: terms that name the outsider.

## Runs

After the last change, 1,292 schedules with `--studies` and 1,920 with only `--policy` passed, from seed 2,000 on. They had 4, 5 or 7 validators, most of them 4, and added
`--coalition`, `--standbys`, `--members` or `--links`. Before it, 1,020 and 1,280 covered all other flags too, and gave the failures above.
A schedule with studies and 4 validators takes about 2 core-seconds. A study continued after each of 120 losses of a quorum.

## Not simulated

- The loops of package `workstation` and of the agent. The simulated client sends the same requests, with package `submission`.
- Deleted studies, a quorum's change of a study's model or policy ([added later](simulating-changes-of-studies.md)), and training times above 8 s.
- A restore that loses a study's creation or a query's release. The restored ledger would admit an exact query that overlaps the lost one.
