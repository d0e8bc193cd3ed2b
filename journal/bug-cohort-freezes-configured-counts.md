# A cohort froze the sample counts of `config.toml` as its weights

- **Found by** a model's trial of the clients, in plain use of a `cohort` study without a `training_time`.
- **Symptom.** Trainers reported 100, 200, 300 and 400 samples from the first round, and had equal weights for good.
- **Cause.** The agent checks in before the first run, with the count of `config.toml`. The ledger freezes the weights of a cohort's first released round.
- **Fix.** If the roster has no frozen weights yet, and the trainer's first report differs from the configured count, the agent withholds that update. The round aborts, and the next one has the reported counts.
  Only a configured count is withheld, so a data set that grows in each round cannot abort them all.
- **Rejected.** Training before the check-in: a slow trainer that never reports a count would miss every roster.
- **Cost.** One aborted round for such a cohort, which lasts its `submit_timeout`. A cohort that is already frozen keeps its weights until a new `cohort` is proposed.
- **Test.** `agent.TestCohortFreezesTheReportedSampleCounts` froze the configured count before.
