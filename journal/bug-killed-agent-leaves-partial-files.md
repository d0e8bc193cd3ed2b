# Killed agents left partial files for good

- **Found by** a model's trial of clients.
- **Symptom.** After a SIGKILL during a write, a `.*.partial-*` file stayed through all restarts.
- **Cause.** Each write has a random temporary name, and only the writing process deleted it.
- **Fix.** Once it holds the lock, an agent deletes those in `rounds/`, and those of `trust.json` and `conflict.json`. Others may belong to a running command.
- **Test.** `TestStartRemovesThePartialFilesOfAKilledAgent`.
- **Cost.** Three directory listings at each start.
