# Enrolling a cumulative list restored a revoked key

- **Found by:** a model's trial of the walkthrough.
- **Symptom:** After `hospital revoke`, adding a row to the same list and enrolling it gave the revoked key models and
  credit again.
- **Cause:** An enrollment overwrites the record of its name, and the command did not compare the list with the ledger.
- **Fix:** `enroll` and `invite` refuse a former key under any name, unless `--restore-key` names it. The ledger's state
  has only the latest key of a name, so an old list would also undo a replacement. The commands therefore record each
  key that they replace in `former-keys.json`, which backups hold. Only the log has the keys that were both enrolled and
  replaced by an earlier release; the commands do not read it, since it grows without bound.
- **Test:** The script `revoked_key.sh` in `cmd/fedledger`.
