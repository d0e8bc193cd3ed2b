# A validator with a new key treated its own workstations as remote

- **Found by** a model's trial of `replace-key` on a slow uplink.
- **Symptom.** The hospital's model downloads waited for the wide-area pacer until the next restart, and missed their rounds.
- **Cause.** The new key belongs to no hospital until the process has caught up. A hospital's rate-limit account fixed at its
  creation whether it was remote, and a key kept the account of its first connection.
- **Fix.** Each new policy sets the remoteness and the memory of every account, and moves a key whose hospital has changed to its
  new account. The peers' pacing and shares already followed the policy.
- **Test.** `server.TestOpenConnectionFollowsAChangeOfTheOwnHospital`.
