# A restart discarded a result that was trained in advance

- **Found by** a model's review of studies.
- **Symptom.** A restart between a run and its round lost the run. Late in a long `training_time`, no second one fits.
- **Cause.** The result was in memory only. The review had kept it there because a file would be an unmasked update, and could reach a second round.
- **Fix.** It is in `advance-result` until its round has ended, encrypted like [the held update](bug-held-update-in-plaintext.md). A later process uses it only for the same task number, model, configuration, data version and command.
  The ledger seals one roster for each task number. A trainer that repeats its update to the new process gets that round's outcome. A query's answer is not stored, because a site may restart to correct its table.
- **Two gaps,** found by a model's trial of the fix. With one study the agent checks in long before the due time, and a restart lost those secrets. It now [stores that check-in](bug-restart-in-a-repetition.md) as in a repetition, except under `differential`,
  whose noise must not repeat (`agent.TestRestartAfterAnEarlyCheckInKeepsTheCredit`). And the socket opened before the file was read, so a repeated update could be `absent` and then credited. The file is now read first.
- **Dropped.** Offering a socket trainer the task again if a second run fits, with the stored result as a fallback, passed its tests. But a second file cannot use the stored check-in.
- **Cost.** A check-in before the due time adds two small synced writes and two hashes of the trained file. One synced write of the trained file for each task with a training time, beside the check-in. A restart no longer makes a socket trainer train the task again.
- **Tests.** `agent.TestResultThatWasTrainedInAdvanceOutlastsARestart` failed before. `TestStoredResultOfAWithdrawnTaskIsDiscarded` checks the other direction.
