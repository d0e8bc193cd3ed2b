# A hang after `task.send` stopped a workstation for good

A model's trial of clients found it. A run that blocked after its update was never interrupted.

**Cause.** The watchdog thread ended once the update was sent.

**Fix.** It waits for the new request `GET /v1/task/end`, and interrupts the run once the next round's task has ended. It first waits as long as
the run had, so that a quick abort does not interrupt a checkpoint.

**Test.** `test_lasting_faults_cost_at_most_one_round` in `python/tests/test_trainer_recovery.py`.
