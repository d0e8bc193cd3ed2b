# A refused restore deleted the share keys

- **Found by:** a model's reading of `restore`.
- **Symptom:** A restore that ended with "no validator can start with it" had deleted the share keys.
- **Cause:** The deletion preceded the extraction and the checks.
- **Fix:** It is the last step. The [record of the last release](bug-emptied-quorum-keeps-share-keys.md) covers a restore that is interrupted before it.
- **Test:** `operator.TestRefusedRestoreKeepsTheShareKeys`.
