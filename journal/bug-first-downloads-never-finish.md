# Workstations that start together never finish their first download

Open, and no fix has been tried. **Found by** a model's trial of the limits. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** The download ends with its round and cannot resume, and the gateway shares its link equally among all of them.

**Expected to fail:** `agent.TestAgentsThatStartTogetherFinishTheirFirstDownload`.
