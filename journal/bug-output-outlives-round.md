# A command's unmasked output stayed on disk after its round

A model's trial of clients found it. A late command saved its model on SIGTERM, and the file stayed throughout a pause.

**Cause.** The agent deleted the files at the round's end, before the 3 s in which the command may still write.

**Fix.** The agent deletes them once all processes of the run have ended. The supervisor does so too for a command that it has interrupted,
which covers a killed agent.

**Test.** `TestOutputWrittenAfterTheRoundIsDeleted` and `TestOutputWrittenAfterTheAgentIsKilledIsDeleted`.

**Failed attempt: no file on disk during the round.** With a `memfd` as `$FEDLEDGER_OUTPUT`, `cp` and `fedledger.save_model` worked. `safetensors.numpy.save_file`, `mv` and a write through a temporary file failed,
because they create a file beside the path. The command writes the file itself, so the agent cannot encrypt it. A trainer on the socket needs no file.
