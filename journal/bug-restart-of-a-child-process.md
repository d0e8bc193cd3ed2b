# `run_trainer`'s restart ended a trainer in a child process

- **Found by** a model's trial of the Python package.
- **Symptom.** After two failed runs, a trainer in a child of `multiprocessing` died with `spawn`, and ran the parent's program again with `fork`.
- **Cause.** The restart executes `sys.orig_argv`, which in a child is the parent's command line or one that needs a closed pipe.
- **Fix.** A child is never restarted, as with `restart_timeout=None`.
- **Cost.** A child that hangs in native code stays hung.
- **Test.** `test_trainer_in_a_child_process_outlives_two_failures`, which failed for all three start methods.
