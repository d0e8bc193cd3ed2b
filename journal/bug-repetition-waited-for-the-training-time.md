# A repetition waited a whole `training_time`

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** With one workstation offline, each repetition took the training time, although nobody trained.
- **Cause.** A repeated round issued an ordinary task.
- **Fix.** That task is due at once, unless the model or the terms have changed.
- **Cost.** A workstation that missed the repeated round has only the timeouts to train for the repetition.
- **Test.** `round.TestRepetitionHasItsDigitsAndWaitsForNoTrainingTime`, which failed before.
