# A loss of quorum just after a task's issue removed its training time

- **Found by** a model's trial of [the due time of a task](task-due-time.md), which paused two of four validators as soon as the first trainer had its task.
- **Symptom.** Other workstations got the task only after the outage, with a deadline up to 15 s in the past. Their untrained updates were published and paid.
- **Cause.** The validators had confirmed their times, which then ran, but a gateway needs the answers of a quorum to state one.
- **Fix.** A validator that loses the quorum, or is suspended, in the first 5 s of a training time confirms that time again, once. If only it was cut off, it returns to the time of the others.
- **Rejected.** Pausing the time in every outage. Trainers that have their task go on training, so a missing workstation would hold the round longer for nothing.
- **Cost.** After such an outage, a round with a missing workstation waits a whole training time.
- **Limits.** An outage under 3 s is not detected, and costs that much. An agent that restarts in a later outage, at a gateway that has restarted too, loses the time until the quorum returns.
- **Test.** `light.TestOutageJustAfterATaskUsesUpNoTrainingTime` lost the outage's minute before.
