# Random governance histories

## Problem

The auditor implements governance a second time, and its tests' honest logs were written from the same understanding as its rules. Three ordinary sequences of votes made it reject an honest log,
and one action panicked the ledger. The simulator draws too few changes, and only those that a command would send.

## Design

`audit.TestRandomHistoriesAreValid` drives `round.State` without a network. Hospitals sign arbitrary actions in each phase, with names and IDs that may be deleted, removed or not yet created, and repeat earlier ones.
An honest quorum publishes, skips, aborts and fails rounds, ends halts, and completes or fails investigations. Each workstation signs a zero commitment, so any of them can be convicted with valid evidence.
Half of the histories start under protocol 5, and most of those upgrade in some phase.

Each entry goes to three replays: without a cache, through the cache's encoding, and as an inherited state. The statements must equal the driver's own sums, also from segments that end at random entries.
At each opening the auditor's policies, acceptances, consents, budgets, models and flags must also equal the ledger's snapshot.

## Does it find the known faults?

Each fix was reverted in turn. The table has the number of histories that failed, each of 300 steps.

| Reverted fix | Fixed weights, of 150 | Final, of 100 |
|---|---|---|
| [The join after a deletion](bug-join-after-a-deleted-study-panics.md) | A panic at seed 4 | A panic at seed 30 |
| [A member and a policy in one round](bug-member-and-policy-in-one-round.md) | 0 | 4 |
| [A cohort derived by a vote](bug-derived-cohort-gives-tampered.md) | 9 | 20 |
| The same by an unrelated change, in protocol 5 | 0 | 3 |
| [A rollback's settings](bug-rollback-carries-any-setting.md) | 3 | 3 |
| [A collusion limit above f](bug-collusion-limit-above-f.md) | 5 | 6 |

The first version passed 1,200 seeds, but missed two of the six. Three changes were needed:

- **The comparison of states.** A wrong acceptance needs four further steps to cause a rejection. The comparison also found [an uncounted release](bug-auditor-omits-a-lost-release.md).
- **Weights for each history,** so that one has mostly changes of hospitals and another mostly queries. That alone lost the first fault, because most of a lead's actions were then refused.
- **Counting the refusals.** Only 7 queries of a lead were admitted in 40 histories. Most draws are now valid, and two steps delete a study with its queries, or create one before any enrollment.

A history takes about 0.5 core-seconds. CI runs 16, which would show only some of these faults, so each has its own test too.

## Not covered

Members' payload quotas, equivocations, large manifests, metrics, and logs of protocols 1 to 4.

## Runs

6,000 histories of 400 steps passed with the comparison of states, and 1,800 with the final draws after the other changes of protocol 6. In between, 409 failed in the driver itself,
which had signed a round of protocol 5 with the update length of protocol 6.
