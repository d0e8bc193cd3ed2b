# A model review of studies and queries

A model that had written none of it read the code of studies and queries in the state machine, the gateways, the client and the agent.
It found no fork, no wrong sum, no doubled credit, and no round that reads another study's settings or f in place of its collusion limit.
Each finding below has a test that failed before its fix.

## Fixed

| Finding | Evidence | Fix |
|---|---|---|
| The log's `model_digest` let any member or log-only auditor test guesses of an exact answer. A count has about 20 bits | Two rounds with equal totals gave one file | A last tensor `salt`, to which each workstation adds 192 random bits under its masks |
| A lead's rollbacks grew each disk and snapshot without bound, because each keeps two models for ever | 401 retained models after 200 rounds | 32 rollbacks for a lead; further ones need a quorum |
| An evaluation gave a study's model to workstations that their hospital had kept out of the study | The consent was accepted | The query's workstations must be among the study's |
| A query with noise stayed active for ever after an abort of its uploads. Its workstations never refund, and its budget holds one round | The query had a new task | It ends with its first round that has a roster |
| A lead could take the name of a proposed study, and operators join first terms by name | The lead's query was created | The names of open proposals are reserved |
| A lead's exact query froze the key of each workstation that it named, without consent | The enrollment was refused | Only cohorts with several releases freeze keys |
| A proposed evaluation of a running study lost its model before the vote | Rejected after 5 rounds | The proposal retains the model, like a proposed pin |
| Each deleted exact query left its cohort in the snapshot, outside the bound on its size | 4 copies after 4 queries | One copy of each released cohort |
| A query waited for another study's trainer, so an exact one aborted and a noisy one would have missed those workstations | No answer in 2 minutes beside a run of an hour | Only an evaluation takes a trainer's slot |
| An agent that had been refused slept through the first round after its hospital's join | That round aborted | It asks again after 1 s instead of 10 s |
| A replaced hospital key stopped running studies until each `config.toml` was edited | The renewed consent was refused | A new key may renew the terms that the agent has seen a trusted key join |

Options that were not taken:

- **Dropping a lead's older replaced models** instead of counting rollbacks. A lead could then push out those that a quorum has replaced, and models
  since the oldest retained round would still accumulate during a pause.
- **A salt from the round's seed.** The seed is in the log.
- **Believing any new key for a study.** A quorum could then weaken a study's terms and sign them. With the fix it can at most undo a departure for
  unchanged terms, and only at workstations that still serve the study.

## Fixed later

**One silent hospital stopped a query with noise for ever.** It now waits 7 days, the default lifetime of a proposal. The study has no task until then, and validators
end an idle round at that time. A task with a late due time was rejected on paper: the complete check-ins of those that have joined would seal the roster early.

**A lead's exact query bound its hospitals from its creation.** A query now binds a hospital from its consent, and for ever once it has released. The rule is checked at the
creation, and again at each consent. Each release needs the consent of all participants, so the hospital that two overlapping queries share stops one of them.

| Detail or option | Reason |
|---|---|
| Leaving unbinds only from the next round | A hospital could otherwise leave after the roster, join the other query, and be in both releases |
| A consent of a replaced key still binds | A vote can restore the key, and with it the consent |
| Not taken: a new query ends the unjoined ones that it overlaps | One lead could then cancel another's query |
| Not taken: the check at the release | The schedule would need the rule, and workstations would compute an answer that is then refused |

Two overlapping queries can now each hold some hospitals, until one leaves. The simulator required that no two active queries overlap. It now requires the rule above at each creation and consent,
and the promise itself at each release of shares.

## Judged right

| Behavior | Reason |
|---|---|
| A study without a training time misses rounds while another study's trainer runs | One GPU cannot serve both. The record names the cause, and a `training_time` queues the run |
| A restart discards a trained result | It is recomputed. On disk it would be an unmasked update, and could reach a second round |
| A quorum's pause fails a round in recovery only after `submit_timeout` | A stuck round is older than that by the end of most votes, and then fails at once. Failing an intact one would spend its budget, or a query's only release |

The review also suspected that a snapshot could exceed its bound, which [it could](bug-snapshot-size.md).
