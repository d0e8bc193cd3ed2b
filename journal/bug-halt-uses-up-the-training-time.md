# A halt used up the training time

- **Found by** a model's trial of [the due time of a task](task-due-time.md), which restarted the agents during an ordered halt, as an upgrade does.
- **Symptom.** Their deadline had passed, so trainers sent the unchanged model, and that round was published and paid.
- **Cause.** The task outlasts a halt, and its time kept running, but a restarted agent has lost its result.
- **Fix.** The time does not run during a halt, and starts again at its end. The ledger's rules are unchanged.
- **Cost.** If a workstation is missing after a halt, its round waits a whole training time again. Otherwise the round ends with the last check-in, as before.
- **Test.** `light.TestHaltUsesUpNoTrainingTime` had under a second of 5 minutes before.
