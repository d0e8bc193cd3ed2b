# A request in the last seconds was late beside a failed validator

**Found by** a model's [trial of the deadlines](trial-of-deadlines.md), after which the promise gained a condition: a check-in had to start 5 s before the deadline, and an upload 1 s.

**Cause.** Validators did not wait for a gateway that had been silent for 20 s. Its workstation needs 3 s to notice the silence, unless early probes have shown it, and up to 0.7 s to select another gateway.

**Fix.** A due phase waits for the failover of such a hospital's missing workstations:

| The hospital has | Check-in | Uploads |
|---|---|---|
| No gateway | 5 s | 1.5 s |
| Its standby | 1.5 s | None, since the early probes send it there directly |
| A validator that is connected but catches up | None, since that announces waiting workstations | As above |

That is less than any H, so no liar's hold grows. With requests 2 s, 0.3 s and 10 ms before the deadline, 19 of 64 simulated schedules lost a credit before, and none does now.

**Cost.** Those times, in each phase in which a validator is down and one of its workstations is missing. A hospital that is wholly down thus delays each roster by 5 s until it is suspended.

**First attempt.** One time for all cases failed `TestSilentGatewayBesideAStandbyDelaysOnlyOneRound` and `TestCheckInWaitsForAValidatorThatCatchesUpOnlyForItsOwnWorkstations`, which led to the table's last two rows.

**Tests.** `simulation.TestRequestJustBeforeTheDeadlineIsCreditedLongAfterItsGatewayHasFailed`, and a mutation. `deadline.TestGatewayThatHasLongBeenSilentHoldsNoPhase` asserted the old rule.
It is now `TestGatewayThatHasLongBeenSilentHoldsTheUploadsOnlyForAFailover`, with the same tolerance.
