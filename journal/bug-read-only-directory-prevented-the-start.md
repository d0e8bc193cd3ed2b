# A trainer's read-only directory kept its scans, and the agent could not start

Found by a model's trial of delivered code.

**How it showed.** The code copied a data set with the mode 0555. Each round left its copy without a log line, and the agent then exited at every start.

**Cause.** `os.RemoveAll` cannot empty a directory without write permission. A run ignored that error, and the start made it fatal.

**Fix.** The agent gives itself the permissions and removes the tree. What belongs to another user remains with a warning, and the agent goes on, because each run has a new directory.

**Test.** `agent.TestFilesOfATrainerDoNotPreventTheStart`.
