# SIGTERM did not stop a trainer within uvloop

- **Found by** a model's trial of the fix in [bug-event-loop-loses-signals.md](bug-event-loop-loses-signals.md).
- **Symptom.** A handler's `sys.exit` or cancellation failed the round, and the trainer continued.
- **Cause.** uvloop binds `signal.set_wakeup_fd` and `signal.signal` at its import, and installs its own descriptor while it runs.
  It restores the previous one before the exception arrives, so `run_trainer` sees no trace of the signal.
- **Fix, in part.** An exception that has passed through uvloop counts as a stop if it is a cancellation, or an exit with status 0 or 128 plus a stop signal.
  Taking every exit for a stop would let a library's `sys.exit(1)` end the trainer, which costs all later rounds.
- **Open until [the handlers were wrapped](trainer-views-signals-and-ties.md#signals).** A handler that exits with another status is ignored, and a cancellation and those statuses end the trainer without a signal too.
- **Tests.** `test_exit_after_a_stop_signal_ends_the_trainer`, and `test_any_exit_status_after_a_signal_within_uvloop_ends_the_trainer`, which is expected to fail.
