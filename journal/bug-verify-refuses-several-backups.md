# `validator verify` refused several backups

- **Found by:** a model's trial of backup, restore and upgrade.
- **Symptom:** The documented `validator verify --backup backups/*.backup` failed with "unknown command" from the second
  incremental backup on.
- **Cause:** The command took one file, and the walkthrough wrote only one archive.
- **Fix:** It verifies each archive, and fails if any fails.
- **Test:** `TestVerifyAcceptsSeveralBackups`.
- **Cost:** With `--backup`, the JSON has the additional field `path`.
