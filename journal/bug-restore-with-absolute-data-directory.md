# With an absolute `data_directory`, a damaged identity key could not be restored alone

- **Found by** a model's trial of the operator's commands.
- **Symptom.** `doctor` said to restore into a new directory and copy the key. That restore failed, and told the operator to move the intact ledger aside.
- **Cause.** `restore` always included the data, at the path that the backup's configuration names.
- **Fix.** `restore` accepts `--include-data=false`, as `backup` does. `doctor` and the error name it.
- **Cost.** One more flag.
- **Tests.** `TestRestoreSuppliesTheKeyWithoutChangingAnAbsoluteDataDirectory`.
