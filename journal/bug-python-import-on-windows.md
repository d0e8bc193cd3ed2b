# The Python package could not be imported on Windows

**Found by** a model's trial of the Windows agent and Windows CPython under Wine. No release has it.

**Symptom.** Each round of a Python command trainer ended as `trainer_failed`.

**Cause.** The detection of stop signals evaluated `signal.SIGHUP` at import.

**Fix.** It selects the stop signals from those that the platform has.

**Test.** `test_command_trainer_needs_no_name_that_windows_lacks` deletes the Unix names before the import, and failed before. Wine is not part of CI.
