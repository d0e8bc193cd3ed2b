# `audit verify` accepted a forged last line in a gzip file

- **Found by:** a model's trial of the [fix for unread files](bug-verify-skips-files.md).
- **Symptom:** An extra gzip segment with a forged entry and no line end was `valid`. The warning about repeated entries
  appeared only with `--json`.
- **Cause:** An unfinished gzip file of format 2 is accepted, and its last, unterminated line was not compared.
- **Fix:** That line must be a prefix of the verified entry. The text output has the warning.
- **Test:** `TestUnterminatedLineOfARedundantGzipFileIsVerified`, `TestCommandsOnRealLedger`.
