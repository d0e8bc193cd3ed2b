# Clients kept waiting for a study that was left or deleted

**Found by** a model's trial of clients and governance.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| The agent of a deleted study reported `refused`, and never exited | The list of studies omits deleted ones | The client asks for its study by name, and a deleted one counts as ended. Listing them all would send up to 65,536 names each second | `agent.TestAgentOfADeletedStudyExits` |
| An interrupted round stayed `unknown` after the hospital had left | The agent kept it out of the backlog until it got a task | The first refusal returns it. Missed rounds are then checked too, with the study's ID as the own gateway states it | `agent.TestRestartCompletesTheRecordOfALeftStudy` |
| A member's command repeated a refusal for 30 minutes | It counted each refusal as a failed call | Equal refusals of n−f validators are final. f+1 could all lag behind a new study | `agent.TestMemberCommandReturnsTheRefusalOfADeletedStudy` |

**Cost.** That refusal takes a second, after which the command asks all validators.
