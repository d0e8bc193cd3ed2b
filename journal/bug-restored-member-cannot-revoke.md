# A restored member could not revoke a workstation

- **Found by:** a model's trial of backup and restore.
- **Symptom:** `hospital revoke` failed with "needs a validator".
- **Cause:** The role of a directory follows from `request.json` or `standby.json`, which no backup held.
- **Fix:** Backups hold both. After the restore of an earlier backup, the role is that of the directory's key in the
  genesis file, or else in the round that `gateway run` stores.
- **Test:** `TestRestoredLightGatewayKeepsItsRole`, `TestGatewayWithoutARoleFileHasTheRoleOfItsStoredRound`.
