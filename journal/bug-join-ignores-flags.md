# `workstation join` ignored its flags in an existing directory

- **Found by:** a model's trial of invitations.
- **Symptom:** A new `--sample-count` had no effect, and the command exited 0.
- **Cause:** An existing `config.toml` is never changed.
- **Fix:** A `--sample-count` or `--validator-address` that differs from the file is an error.
- **Test:** The script `invitation.sh` in `cmd/fedledger`.
