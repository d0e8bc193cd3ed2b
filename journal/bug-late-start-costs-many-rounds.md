# Partly open: a trainer that started late in a task lost many rounds

- **Found by** a model's trial of the clients, which restarted a workstation 13 s into a `training_time` of 16 s. Its `receive_tasks` loop needed 15 s.
- **Symptom.** Four rounds in a row were `late`, since each run began before the last one's lag was gone.
- **Cause.** The agent withholds a task that a late trainer cannot finish, but knew no end for a task that precedes its round. It also needed two runs for an estimate.
- **Fix.** Such a task ends `check_in_timeout` after its due time, and the first run in advance gives an estimate.
- **Regression.** A second trial found that a punctual update for a withdrawn task then counted as late, so the next task was withheld. A run is now late only after its deadline
  (`agent.TestPunctualTrainerOfAWithdrawnTaskGetsTheNextOne`).
- **Cost.** After a first run that is late only because it builds a cache, the next task may be withheld although it would fit.
- **Still open.** The first run overlaps the next task, so two rounds are lost instead of one. A new agent does not know how long its trainer needs.
  Withholding every task whose time is mostly over would cost each quick trainer a round, and a late query its only one. `run_trainer` and commands are interrupted, and lose one.
- **Test.** `agent.TestLateStartOfATrainerCostsFewRounds` requires two at most, and expects the failure of one.
