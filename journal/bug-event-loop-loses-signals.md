# `run_trainer` took an event loop's signals

**Found by** a model's trial of the fix in [bug-stop-signal-ignored.md](bug-stop-signal-ignored.md), which caused it.

**Symptom.** A trainer that had called `loop.add_signal_handler` ignored SIGTERM.

**Cause.** `run_trainer` replaced the wakeup descriptor, through which alone asyncio learns of a signal.

**Fix.** Another descriptor is put back at once. With one installed, any `sys.exit` ends the trainer. That is open
(`test_event_loop_handler_alone_is_no_stop_request`).

**Test.** `test_event_loop_keeps_its_signal_handler`.
