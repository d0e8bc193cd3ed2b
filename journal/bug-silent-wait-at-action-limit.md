# An action past a round's limit waited without a message

**Found by** a model's review of members' actions. The command printed nothing until the next round or its `--timeout`.

**Cause.** The command could not see that its hospital had reached the limit.

**Fix.** The overview states it, and the command prints the round that it waits for on standard error. It does not refuse: scripts rely on
the documented wait, a long list would be enrolled in part, and a revocation would be lost.

**Cost.** One more request for the overview before each action.

**Tests.** `TestCommandReportsThatItsActionWaitsForTheNextRound` in `cmd/fedledger`, `node.TestOverviewReportsTheActionLimit`.
