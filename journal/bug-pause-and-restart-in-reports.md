# A resumed study was called aborting, and a wait for an answer ended at a restart

Both were found by a model's trial of the reports.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| After `resume`, `doctor` said that `default` had aborted its last round, and advised a pause | A paused round that ended for a change after its check-in window started a backoff | From protocol 6, a paused round starts none | `round.TestPausedRoundStartsNoBackoff` |
| `query result --wait` failed when the hospital's validator restarted | Its loop returned every error | With no other validator to try, only a final refusal or `--timeout` ends it | `cli.TestQueryResultWaitsThroughAnOutageOfItsValidator` |
