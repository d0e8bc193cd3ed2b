# One `study join` stopped every validator for good

**Found by** a model's trial of the operator's tools, and a model's review of the state machine.

A query had evaluated a model of a study and ended, and a quorum had deleted that study. A further join of the query panicked each validator that checked it.
Once a member's join was finalized, all panicked at each start, and so did `validator backup`.

## Cause

`checkConsent` passed the evaluated study to `checkEvaluators`, and `SelectStudy` returns nil for a deleted one. A deletion waits only for queries that have not ended.

## Fix

A deleted source restricts nobody, because an ended query serves no evaluated model. The hospital thus regains its answer after `replace-key`.
No release has executed such a block, so the rule needs no protocol version, and a stopped ledger simply continues. It costs nothing.

Rejected on paper: recovering from a panic in `ExecuteBlock`. The state would be half changed, and validators could diverge.

## The same kind

Each caller of `GetStudy` and `SelectStudy` was read. The other stored references are open proposals, a lead's waiting changes, the open study, an investigation's study and
convicted hospitals, a notice's awaited studies, consents, pins and a rollback's target. None had the fault, and [random histories](random-governance-histories.md) now delete their subjects.

## Tests

`round.TestEndedQueryIsJoinedAgainAfterItsEvaluatedStudyIsDeleted`. `fedledger.TestLedgerThatAJoinHasStoppedContinues` backs up and starts the directories that 472dff7 left after its panics.
