# After a restore without a role, later backups lacked it too

- **Found by** a model's trial of backup and restore.
- **Symptom.** A member or standby had [restored a backup of 275925f](bug-restored-member-told-to-run-validator.md). After each later restore, `validator verify` failed until `gateway run` had started.
- **Cause.** The role was stored only in the data directory, which a light gateway's backup omits.
- **Fix.** Such a backup names the role in the file `gateway-role`, which counts only if nothing else shows the role.
- **Test.** `TestGatewayWithoutARoleFileHasTheRoleOfItsStoredRound`.
- **Cost.** One more optional file in a backup.
