# A restored validator started only with the offline recovery key

- **Found by:** a model's trial of backup, restore and upgrade.
- **Symptom:** After the steps of `docs/hospital.md`, the validator exited with "identity.key is encrypted for another key".
  `doctor` advised another restore, which gave the same file.
- **Cause:** `restore` encrypts for the first key in the key file, and the example gave it only the recovery key. `doctor` had one
  fix for all errors in loading keys.
- **Fix:** The example restores with both keys. `restore`, the error and `doctor` name the step that remains after a restore with one.
  `doctor` also recognizes an unset or unreadable key file.
- **Test:** `TestDocumentedRestoreWithTheRecoveryKey`, which runs the example.
- **Cost:** None.
