# A command's unmasked output stayed on disk after its round

A model's trial of clients found it. A late command saved its model on SIGTERM, and the file stayed throughout a pause.

**Cause.** The agent deleted the files at the round's end, before the 3 s in which the command may still write.

**Fix.** The agent deletes them once all processes of the run have ended. The supervisor does so too for a command that it has interrupted,
which covers a killed agent.

**Test.** `TestOutputWrittenAfterTheRoundIsDeleted` and `TestOutputWrittenAfterTheAgentIsKilledIsDeleted`.
