# A moved standby kept its old port

- **Found by** a model's trial of changes of membership.
- **Symptom.** After the documented `gateway init` with a new port, the standby was ready, and its workstations earned nothing through it.
- **Cause.** The command kept an existing `config.toml` and ignored `--listen-address`. Unlike `hospital init`, it did not say so.
- **Fix.** It refuses a `listen_address` that differs from the flag or, without the flag, from the new port.
- **Limit.** `doctor` does not dial a light gateway's enrolled address, so it shows no wrong port forwarding there.
- **Test.** `founding.TestStandbyMovesOnlyToAnAddressThatItListensOn`.
