# Restarts ended check-in before `task.deadline`

- **Found by** two models' trials, of the core and of the gateways, with a rolling restart after a slow recovery phase.
- **Symptom.** Check-in ended 15 s before the deadline that all trainers held. The round aborted, and every trained update was discarded.
- **Cause.** A restarted validator counted the training time by its wall clock from the agreed time, which precedes the recovery phase. The others adopted the earlier deadline of f+1 peers.
- **Fix.** [One due time for a task](task-due-time.md), which also lists the costs and the rejected options. A validator saves its remaining time, and no longer adopts a deadline before it.
- **Tests.** Before the fix, `light.TestRollingRestartMovesNoDueTime` lost 25 s of 5 minutes, or the whole rest with clocks that were ahead, and so did `light.TestRestartOfAllValidatorsShortensNoTrainingTime`.
