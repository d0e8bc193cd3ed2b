# A rollback could carry any setting, and the auditor ignored it

**Found by** a model's random histories, in a review of the state machine.

A faulty proposer added `round_rho` to a rollback, where it reads like one of the optimizer's settings. The ledger applied it, and the auditor refused the next opening.

## Cause

The ledger refused only `privacy` and `cohort` in a rollback, and the auditor applied none of its settings.

## Fix

Protocol 6 admits only the five settings of the server optimizer, also in a proposal that was opened before the upgrade. The auditor applies the settings of a rollback of protocol 5,
so such a log verifies again. It shares `CheckRollbackSettings` with the ledger, and refuses a rollback that its protocol forbids.

## Tests

`round.TestRollbackSetsOnlyTheOptimizer`, `audit.TestRollbackSetsOnlyWhatItsProtocolAllows`, and `audit.TestLogsOfProtocol5AreValidWithEachCache`.
The last has the log of unchanged validators of 472dff7, to which a patched command proposed such a rollback.
