# A trainer that had sent its update did not fetch the task of a resumed round

- **Found by** a model's trial of the agent's fixes.
- **Symptom.** The restarted agent checked in again and became a dropout.
- **Cause.** The trainer asked only for later rounds, unless that request itself broke.
- **Fix.** After `task.send` it asks for any round. An agent never offers a task whose update it has.
- **Test.** `test_only_an_unanswered_task_is_excluded`.
