# A gateway waited for a slow hospital that sent nothing

**Found by** a model's trial of [replacements](replacing-batches.md). Beside a slow downlink, a gateway with missing workstations delayed its batch for the slowest hospital of the roster, even if all of that one's workstations had dropped out.
The test's receipts took 8 s instead of 3.

**Cause.** The rule used only the roster and the approved rates.

**Fix.** A validator's heartbeat states the lowest approved rate among the hospitals that have a credit or a busy gateway. A gateway uses the lowest that f+1 confirm, because a member hears no other member.

**Cost.** One integer in each heartbeat. The news takes up to two heartbeats, 4 s, so a batch that is sealed before the slow hospital begins may be replaced later. `foundation-late` was not run again.

**Tests.** `gateway.TestIncompleteBatchDoesNotWaitForASlowHospitalThatSendsNothing` is now an assertion. `TestIncompleteBatchWaitsForASlowHospitalWithAnUploadInProgress` keeps the wait.
