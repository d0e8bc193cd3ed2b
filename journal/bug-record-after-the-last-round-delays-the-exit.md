# A record after `--last-round` delayed the agent's exit

- **Found by** a model's earlier trial, and kept as a known issue.
- **Symptom.** With `--last-round N` and the record of a later, paused round, the agent exited 40 s late.
- **Cause.** It put that record in its backlog, and waited twice for a result that a paused round does not have.
- **Fix.** It leaves the record of a task after the last round alone.
- **Cost.** Such a record stays `unknown` until an agent runs with a later last round, or with none.
- **Test.** `agent.TestRecordAfterTheLastRoundDoesNotDelayTheExit`, which expected the failure before.
