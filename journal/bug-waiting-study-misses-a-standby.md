# A waiting study never learns of a new standby or address

Open, and no fix has been tried. **Found by** a model's trial of gateways. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** Each study has its own client, which learns of gateways only from the openings of its own rounds.

**Expected to fail:** `agent.TestWaitingStudyFollowsANewStandbyOrAddress`.
