# `run_trainer` could not restart a script that changed its directory before the import

- **Found by** a model's trial of the agent's fixes, before a release.
- **Symptom.** After two failed runs, Python did not find the script, and the trainer ended.
- **Cause.** The restart used the working directory at the import of `fedledger`.
- **Fix.** A script's initial directory follows from `__main__.__file__` and its argument. For `python -m`, which does not reveal it, the
  root of the module's package is appended to `PYTHONPATH`. Such a module must pass an absolute path to an `os.chdir` before the import.
- **Test.** `test_trainer_that_changes_directory_before_the_import_restarts`.
