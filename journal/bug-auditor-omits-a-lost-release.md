# The auditor did not count a round whose close a quorum had lost

**Found by** the [random histories](random-governance-histories.md), once they compared the auditor's state with the ledger's.

Such a round is aborted, but validators may have released its shares, so the ledger counts it as a release. `verify` reported one release fewer than `study show`, and one fewer among those that epsilon does not cover.
It would also have accepted one round beyond the study's limit.

## Cause and fix

The auditor took each aborted round for one without a release, except in the budget. It now recognizes that abort reason, as the ledger does.

## Test

`audit.TestRandomHistoriesAreValid` failed in 7 of its first 12 histories.
