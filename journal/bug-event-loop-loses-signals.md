# `run_trainer` took an event loop's signals

**Found by** a model's trial of the fix in [bug-stop-signal-ignored.md](bug-stop-signal-ignored.md), which caused it.

**Symptom.** A trainer that had called `loop.add_signal_handler` ignored SIGTERM.

**Cause.** `run_trainer` replaced the wakeup descriptor, through which alone asyncio learns of a signal.

**Fix.** The first fix put the other descriptor back, and so had to take any `sys.exit` for a requested stop. `run_trainer` now keeps
its own descriptor, and a thread forwards each signal to the trainer's. It replaces `signal.set_wakeup_fd` while it runs, to learn of
loops that start or close in a run. Wrapping the handlers instead would miss those, and change how asyncio treats Ctrl+C.

**Cost.** One idle thread. A library that has bound `set_wakeup_fd` before `run_trainer` starts, and calls it in a run, keeps its descriptor.
While that is installed, any `sys.exit` still ends the trainer.

**Test.** `python/tests/test_signals.py`, and with real processes `test_exit_after_a_stop_signal_ends_the_trainer`.
