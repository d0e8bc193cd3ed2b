# A study missed its first round after a halt

- **Found by** a model's trial of the ordered halt with five studies on real processes.
- **Symptom.** None of the 10 workstations of the halted round's study checked in for its next round, which aborted. The study had no `training_time`.
- **Cause.** A round that ends for a halt or another change kept its task's number, so that a result trained in advance stays valid. Without a training time,
  the agent waits for a higher number, and so does a trainer on the socket that has fetched the task.
- **Fix.** Each round of a study without a training time uses up its task.
- **Rejected.** An agent that accepts the same number again. A trainer that asks with `after_round` would still not get the task. A first version treated the new number as a change, which ended the backoff of an absent study.
- **Test.** `agent.TestAgentsOfAllStudiesReportAHaltAndMissNoRoundAfterIt`. It used to wait for any later credit.
  `node.TestHaltKeepsTheTasksAndPausesOfStudies` required the same number without a training time. It now requires that with one, and otherwise the same task with the next number.
