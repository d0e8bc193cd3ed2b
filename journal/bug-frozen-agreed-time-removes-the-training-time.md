# A small correction of clocks removed the training time

- **Found by** a model's trial of [the due time of a task](task-due-time.md), which set two of four clocks back by 120 s.
- **Symptom.** Each later task was already due. A study ran its last 10 paid rounds in 4.5 s, with untrained updates.
- **Cause.** The agreed time stands still after a step back of under 5 minutes. A task's time was identified by its study and its agreed time, so each new task inherited that of the last.
- **Fix.** The identity includes the task's number, which light gateways now get with the round's first event.
- **Cost.** A few bytes for each study in that event.
- **Test.** `light.TestCorrectionOfClocksShortensNoTrainingTime` lost 45 s of 5 minutes before.
