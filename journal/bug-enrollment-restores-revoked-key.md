# Enrolling a cumulative list restored a revoked key

- **Found by:** a model's trial of the walkthrough.
- **Symptom:** After `hospital revoke`, adding a row to the same list and enrolling it gave the revoked key models and
  credit again.
- **Cause:** An enrollment overwrites the record of its name, and the command did not compare the list with the ledger.
- **Fix:** `enroll` and `invite` refuse a former key under any name, unless `--restore-key` names it. An old list
  would also undo a replacement, so the ledger [keeps replaced keys](bug-revoked-key-returns-after-restore.md).
- **Test:** The script `revoked_key.sh` in `cmd/fedledger`.
