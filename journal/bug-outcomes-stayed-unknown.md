# Outcomes of missed rounds stayed `unknown` for good

**Found by** a model's reading of the manual and of the agent. A missed round is `unknown` until the ledger has proved that it holds no credit, because the directory may come from a backup.

| Case | Cause | Fix |
|---|---|---|
| With 2,400 workstations and 10-minute rounds, an agent that ran under 28 hours a week never caught up | Checks were 50 ms apart for each contribution | That delay halves for each 512 rounds that the oldest unchecked one has waited. A check still uses at most 1% of the time |
| The study was paused, left or ended | The first check waited for the end of a round, and an agent exited at the study's end | Such a state starts the checks. After the end, the agent closes its socket, and exits once they are done or one fails |
| Behind a firewall, the hospital's enrollments had changed, and no credit followed | Only a receipt certified the key's name | The own gateway lists the hospital's enrollments, and the client compares them with the digest in the opening |

**Cost.** An agent with old unchecked rounds uses more than 12 KB/s, and exits later after its study's end. The digest has 64 bits, so a gateway that finds a second preimage could hide the credit of a replaced key from the record, though not from the log.

**Left.** An agent needs 100 times the duration of its checks in uptime. A hospital with over 8,192 enrollments still waits for the next credit.

**Tests.** `agent.TestAgentThatRunsOneDayAWeekChecksEveryMissedRound` and all four cases of `TestMissedRoundsAreCheckedWithoutAFurtherRound` failed before.
