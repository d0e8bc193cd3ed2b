# One failed read ruined the identity key

- **Found by:** a model's trial with injected disk errors.
- **Symptom:** After one EIO on an encrypted `identity.key`, `encryption apply` encrypted the ciphertext again, and
  `backup` saved a key that the recovery key could not open. Both exited 0.
- **Cause:** `IsEncrypted` discarded the error of its read and answered false, and neither command parsed what it
  copied.
- **Fix:** The error is returned, and both commands parse the bytes that they write. A search for the mistake found
  more. A failed `stat` let `hospital init` and `workstation init` overwrite `config.toml`. A failed listing counted as
  an empty directory in `restore`, `export-log` and `backup --incremental`. An unreadable `request.json` started a
  member as a validator. An unreadable segment of a backup was called truncated. All now return the error. Reads of
  caches and of leftovers to delete still ignore theirs.
- **Test:** `TestDecryptReturnsTheErrorOfItsFirstRead`, `TestEncryptionReplacesNoFileThatIsNotAKey`,
  `TestUnreadableRequestDoesNotMakeAMemberAValidator`.
