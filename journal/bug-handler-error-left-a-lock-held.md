# An error of a signal handler could leave a trainer deadlocked

- **Found by** a model's search for the cause of [a trainer that fell silent](unexplained-observations.md) in `test_lasting_faults_cost_at_most_one_round`. That test passed 12 more times, three at once on 3 cores at a load average near 200.
  40,000 real signals at random times near the end of a run showed nothing either. Raising the handler's error at each call and return of a run, one after the other, hung the runner at the 151st.
- **Symptom.** The trainer logs nothing more, is never restarted, and loses every later round.
- **Cause.** `threading.Event.set` takes its lock in Python code. An error just after that leaves the lock held, so the runner's second `set` and its watcher both block.
  That is the observed symptom, but no stack of that run exists, so it is not shown to be its cause.
- **Fix.** The main thread signals through a flag and a raw lock, whose release is one call. The watcher also logs a restart from another thread, because the hung one may hold the log's lock.
- **Cost.** None that was measured.
- **Test.** `test_error_of_a_handler_at_any_call_leaves_no_lock_held` in `python/tests/test_handler_errors.py` hung before.
