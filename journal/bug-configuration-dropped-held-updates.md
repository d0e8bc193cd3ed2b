# A new configuration dropped the updates of a repeated round

Found by a model's trial of the core under faults on 472dff7.

- **How it showed.** After `study configure`, all finalized updates of a repeated round were paid and never applied.
- **Cause.** The agent discarded a held update if any value of its task had changed.
- **Fix.** It ignores the configuration, the metrics and the data's version, and signs the version on which the update was trained.
  The repetition's task keeps the old configuration too, and says so in the log, so that the lineage stays true.
- **Cost.** A ledger with one study and no training time has no tasks, so its lineage shows the new configuration for the repetition.
- **Test.** `agent.TestChangedConfigurationKeepsTheHeldUpdate`, which failed before. It replaces a test that asserted the loss. `round.TestRepetitionKeepsTheConfigurationOfItsUpdates` covers the task.
