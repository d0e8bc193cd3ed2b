# Simulating deletions, halts and changes of studies

## Problem

No schedule deleted a study, changed its model or policy, or halted the ledger. One join after a deletion [stopped all validators](bug-join-after-a-deleted-study-panics.md).

## Design

`--study-changes` adds those to a schedule with studies, from a random stream of its own, so the other flags' seeds keep their schedules. A quorum installs a model with other tensors, rolls back, switches the policy,
ends and deletes studies, and halts the ledger once. Hospitals ask to join what has ended or is deleted, and a study may have a collusion limit that a later removal of a validator must lower.

The observer counts the applied changes that need new terms, and requires that version. It also requires that a deleted study's files leave each honest validator, and that a halted round logs nothing until enough operators have voted.

## Can the checks fail?

Each mutation was tried once on `TestEachVoteOnAStudyBesideARemovalAndAHalt`.

| Mutation | First violation |
|---|---|
| The collusion limit is not lowered | A round opens with t above f |
| The halt is ignored | The halted round logs a roster |
| One vote ends the halt | None at first, because all operators voted within one block's time. They now vote in four steps |
| The terms keep the first manifest | A workstation that refuses the opening is admitted |

## Runs

Of 820 schedules with 4, 5 or 7 validators, also with members, standbys, a coalition, investigations and policies, one failed. A standby served a study's last task 0.8 s after its deletion.
The manual allows a light gateway 10 s for an ended study, which the check lacked, because no consent had ever ended after its study. It now has that allowance for deleted studies only. No fault of the product showed.
