# A removed or replaced validator kept its share key, and its shares if it was down

- **Found by:** a model's review of the deletion of shares.
- **Symptom:** The key that opens the recorded ciphertexts of up to a day stayed on a machine outside the consortium. A validator that was down during
  its departure also kept the decrypted shares of its last round.
- **Cause:** Only a rotation deleted keys, and only the next round deleted shares. The peers serve nothing to a departed key, so it saw neither.
- **Fix:** A validator ends its roles and deletes both when its state no longer lists it, when a trusted epoch lacks it, or when a quorum has refused its key
  for 10 s. A refusal counts only after the peer has proven its own key in TLS, because anyone can forge an earlier alert.
- **Rejected:** Deleting shares by age would fail a round that waits through a long outage.
- **Test:** `node.TestOnlyADepartedValidatorDeletesItsShareKey`, `TestValidatorDeletesItsSecretsWhenATrustedEpochLacksIt`,
  `TestValidatorDeletesItsSecretsWhenAQuorumKeepsRejectingItsKey`, `transport.TestOnlyAnAuthenticatedRejectionIsReported`, and
  `TestValidatorThatMissedItsReplacementDeletesItsSecrets` on real processes.
- **Follow-up:** A founder needs [only f+1 refusals](bug-departed-founder-needs-every-peer.md).
- **Cost:** If a quorum returns to backups from before a validator's addition, that validator also deletes its secrets.
- **Failed attempt:** The first fix covered only a validator without roles, and only the round that lists the departure. It missed a running one that
  lagged or was cut off (`node.TestRunningValidatorThatMissesItsRemovalDeletesItsSecrets`).
