# SIGTERM did not stop some trainers

- **Found by** a model's trial of the agent's fixes, before a release.
- **Symptom.** `run_trainer` continued after `sys.exit` if the handler was no longer installed, or had only set a flag.
- **Cause.** It [recognized a requested exit](bug-chdir-and-exit-in-a-run.md) by finding the current handler in the traceback.
- **Fix.** It records SIGTERM, SIGINT and SIGHUP with `signal.set_wakeup_fd`, and any later `sys.exit` ends the trainer.
- **Test.** `test_exit_after_a_stop_signal_ends_the_trainer`.
