# A hang after `task.send` cost all rounds if the agent restarted

- **Found by** a model's trial of the agent's fixes, before a release.
- **Symptom.** Each later round was `absent`.
- **Cause.** The trainer [waits for the end of a later task](bug-hang-after-send.md), and a new agent offers none until a trainer asks for one.
- **Fix.** That request counts as a connected trainer.
- **Test.** `TestTrainerThatHangsAfterItsUpdateIsNotifiedByARestartedAgent`.
