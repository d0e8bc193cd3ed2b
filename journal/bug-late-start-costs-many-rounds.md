# Partly open: a trainer that started late in a task lost many rounds

- **Found by** a model's trial of the clients, which restarted a workstation 13 s into a `training_time` of 16 s. Its `receive_tasks` loop needed 15 s.
- **Symptom.** Four rounds in a row were `late`, since each run began before the last one's lag was gone.
- **Cause.** The agent withholds a task that a late trainer cannot finish, but knew no end for a task that precedes its round. It also needed two runs for an estimate.
- **Fix.** Such a task ends `check_in_timeout` after its due time, and the first run in advance gives an estimate.
- **Regression.** A second trial found that a punctual update for a withdrawn task then counted as late, so the next task was withheld. A run is now late only after its deadline
  (`agent.TestPunctualTrainerOfAWithdrawnTaskGetsTheNextOne`).
- **Cost.** After a first run that is late only because it builds a cache, the next task may be withheld although it would fit.
- **After a restart.** The first run still overlapped the next task, so two rounds were lost. Each record now has the duration of the last run, unless the deadline ended that. The first task after a restart is withheld if a run of that duration
  would miss its round and the next. `run_trainer` states that it can be interrupted, and is exempt. `agent.TestRestartOfAKnownTrainerCostsOneRound` lost two rounds before.
  A loop that stops well before each deadline looks the same, and now loses the round of a late restart.
  That did not fix the trial's own case, a restart during the first run, which even lost three rounds once its loop was restarted too. Until the first credit, the age of an unfinished run is therefore the estimate, and outlasts a restart.
  It withholds a task only in about its last third (`agent.TestRestartInTheFirstRunCostsOneRound`).
- **Still open: a late first start.** At its first request, a trainer that needs 1 s and one that needs 15 s of 16 have sent the same bytes. Offering the task costs the second two rounds, and withholding it costs the first a round that it can finish.
  To protect every slow trainer, the agent would have to withhold from twice `check_in_timeout` on, and a consortium whose agents start a minute into a task of an hour would abort that round. So it offers the task.
  A Python loop is [restarted](bug-hangs-that-no-watcher-ended.md) 10 s after its round, which bounds the overlap.
- **Test.** `agent.TestLateStartOfATrainerCostsFewRounds` requires two at most in that case, and expects the failure of one.
