# `os.chdir` or `sys.exit` in a run cost all later rounds

A model's trial of clients found it. Both cost a command at most one round, but disconnected or ended a trainer on the socket.

**Cause.** The socket's path stayed relative, and `run_trainer` caught only `Exception`.

**Fix.** The path is made absolute once, and one that is too long for `connect` is reached through a temporary link. `SystemExit` is a failure of
the run, unless it comes from a signal handler, is a subclass, or has status 0 after `task.send`.

**Test.** `test_lasting_faults_cost_at_most_one_round` in `python/tests/test_trainer_recovery.py`, and `test_requested_exit_ends_the_trainer`.
