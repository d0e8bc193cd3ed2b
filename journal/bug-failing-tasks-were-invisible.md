# A share key never rotated, while every check was green

- **Found by** a model's trial with `keys/` on a read-only mount, as a container's secrets are.
- **Cause.** The rotation retried every 10 s and wrote only to the log. So did the scrub, the spool, the record of releases, the deletion of secrets, the listener and the agent's archive.
- **Fix.** Each reports every result to one `host.TaskMonitor`. The status, `doctor`, the dashboard and `fedledger_task_failing` read its list, so a new task needs one definition and one call.
  A failure lasts until the task succeeds. The spool and the listener run only on demand, so theirs expire after 15 minutes, before the alert's 20. `doctor` also tries a write in `keys/`.
- **Rejected.** Stopping the validator would trade a vote for an old key. Counting the log's errors cannot tell when a failure has ended.
  An agent's metric does not pass through its gateway, which may be the one that withholds a proof, so `workstation status --metrics` prints it.
- **Tests.** `validator.TestFailingShareKeyRotationShowsEverywhere`, `host.TestFailureLastsUntilASuccessOrItsExpiry` and `agent.TestTaskFileFollowsTheLatestProcess`.

## Found by a model's reading of the same code

| Fault | Fix | Test |
|---|---|---|
| A hard link kept a key in plaintext after `encryption apply`, or after its deletion | `apply` refuses such a key. A deletion empties the file | `keyfile.TestEncryptionRefusesAKeyWithAHardLink`, `TestDeletionErasesAKeyUnderItsHardLinks` |
| A crash after the removal of a linked key left its target, which nothing named any more | The key is renamed first, and the next start finishes the deletion | `keyfile.TestInterruptedDeletionOfALinkedKeyIsFinished` |
| Given the target of a linked `keys/`, `apply` did not notice the running validator | Both lock the key directory itself | `validator.TestRunningValidatorLocksItsKeyDirectory` |
| A check of a missed round that timed out in an outage delayed the next by 100 times 20 s | The delay has a limit that starts at 1 minute and doubles. Timing only the proof missed the latency of a slow link | `agent.TestTimedOutCheckIsRepeatedWithABackoff` |
