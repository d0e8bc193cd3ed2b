# A repetition offered a task whose deadline had passed

- **Found by** a model's trial of the clients, with `training_time=20s` and one exception in a round that was then repeated.
- **Symptom.** That workstation's next task had no time. A trainer that stops at its deadline took no step, was credited with all its samples, and diluted the others' step by a quarter. One of fixed length was `late`.
- **Cause.** A repetition is [due at once](bug-repetition-waited-for-the-training-time.md), and an agent without a held update trained for it as for any task.
- **Fix.** For a task that is due, the agent reads the result that issued it. In a repetition it offers the task only if the training time, or the trainer's known duration, fits into 3/4 of `check_in_timeout`, and states that time. Otherwise the round is `absent`, with that reason.
- **Cost.** A workstation that misses a repeated round can miss its repetition too. Keeping that credit would make every repetition wait a whole training time for each workstation that is switched off.
- **Test.** `agent.TestRunAfterARepeatedRoundGetsAWholeTrainingTime` failed before.
