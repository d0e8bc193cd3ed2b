# `doctor` succeeded although no validator had the current model

- **Found by** a model's review of the operator's tools.
- **Symptom.** After every validator had lost the current model, each round aborted. `doctor` exited with 0, and advised waiting for the peers to supply it.
- **Cause.** It checked only the own disk, where a missing model is normal for a moment.
- **Fix.** The status has `model_missing`. `doctor` fails if all ready validators, and more than n−q, report it, and names the remedies.
- **Test.** `doctor.TestModelThatEveryValidatorLacksIsAFailure`. On real processes, a proposal of the exported model resumed the training, also from a recovery. A rollback did so only after an abort.
- **Cost.** One more field in the status of protocol 4.
- **Later.** [The optimizer's state and false claims](bug-doctor-passes-lost-optimizer-state.md).
