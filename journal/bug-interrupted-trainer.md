# An interruption or a dead loader worker broke a trainer for good

A model's trial of clients found it. After `run_trainer` interrupted PyTorch's lazy imports, or a persistent loader worker died, every later
run of that process failed.

**Cause.** The signal handler raised its exception at any bytecode, and the loop went on in the same process however often it failed.

**Fix.** The handler does not raise inside an import, and the signal is repeated. If a run fails after a failed or interrupted one, the process
executes its command line again before it reports the failure, so the new process gets the same task. A restart after each failure would
discard the data in memory for one bad file. An error that PyTorch's SIGCHLD handler raises between runs no longer ends the loop.

**Test.** `test_lasting_faults_cost_at_most_one_round` in `python/tests/test_trainer_recovery.py`.

**Cost.** A trainer that fails in every round restarts, and runs twice, in each.
