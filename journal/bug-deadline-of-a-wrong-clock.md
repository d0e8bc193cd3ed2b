# A workstation's wrong clock made `task.deadline` late

A model's review found it by reading. The deadline could be late by the clock's error, up to a period.

**Cause.** The agent found the end of the round period on its own clock.

**Fix.** A gateway states the rest of the period with the opening, and the agent uses the earlier of the two estimates.

**Test.** `TestWrongClockDoesNotDelayTheDeadline`, `TestPeriodEndFollowsTheGatewaysClock` and
`TestOpeningStatesTheLeadOfTheProvenRateAndTheEndOfThePeriod`.
