# After a restart, one remote validator could restore a workstation's founding enrollment

- **Found by** a model's reading of the client, and confirmed by the test below.
- **Symptom.** In a failover the client took an outdated `max_sample_count`.
- **Cause.** A statement that equals the genesis file needed no confirmation.
- **Fix.** After round 1, a new client takes it from f+1 hospitals or its own, or from one that repeats it when failover returns to it.
  A running client has [a related bug](bug-remote-validator-hides-an-enrollment.md).
- **Test.** `TestRemoteValidatorCannotRestoreTheFoundingEnrollment`.
