# Clients keep waiting for a study that is left or deleted

Open, and no fix has been tried. **Found by** a model's trial of clients and governance. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** The list of studies omits deleted ones, so an agent never sees their end. An agent and a member's command also retry a final refusal.

**Expected to fail:** `agent.TestRestartCompletesTheRecordOfALeftStudy`, `agent.TestAgentOfADeletedStudyExits`, `agent.TestMemberCommandReturnsTheRefusalOfADeletedStudy`.
