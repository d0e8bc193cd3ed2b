# A stopped command blocked a member's other commands

- **Found by** a model's trial of the [lock on a member's actions](bug-concurrent-commands-spend-a-members-quota.md).
- **Symptom.** While one command was suspended, as by Ctrl-Z, a revocation waited until its `--timeout`, and said that it was waiting for a quorum.
- **Cause.** A stopped process keeps its lock. The message depended only on the kind of request.
- **Fix.** The holder updates the locked directory's modification time each second. After 10 s without that, the others queue on the parent directory's lock,
  and after another 10 s go on without one. A command that was stopped for that long does not sign its action again in a later round, where it could undo a revocation.
  The message names the wait for another command.
- **Cost.** Each action waits 10 s while a holder is stopped. In a read-only directory, a holder that takes over 10 s counts as stopped.
- **Tests.** `operator.TestCommandsBypassAStoppedLockHolderOneAtATime`, `TestSlowRequestNamesTheWaitForTheLock` and `TestResumedCommandDoesNotRepeatAnActionOfAnEndedRound`.
