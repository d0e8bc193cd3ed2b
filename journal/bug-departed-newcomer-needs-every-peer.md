# An added validator that missed its departure kept its secrets if one peer was gone

- **Found by:** a model's review of the [same fix for founders](bug-departed-founder-needs-every-peer.md).
- **Symptom:** A fifth validator was added, and removed while it was down. With one of its four peers stopped, it kept its share key after its next start.
- **Cause:** It needed the refusals of a quorum, because an honest peer that has not executed its admission refuses it too.
- **Fix:** f+1 refusals suffice from signers of its latest checkpoint, if that is of the epoch that lists it. Those peers have executed the admission.
- **Test:** `node.TestAddedValidatorDeletesItsSecretsWhenAnHonestSignerKeepsRejectingItsKey`.
- **Cost:** If f+1 validators return to backups from before its addition and refuse it for 10 s, it deletes its secrets. That took a quorum before.
- **Left open then:** With at most f such peers left, any validator needed `genesis install` with a recent file.
  It cannot tell their refusals from those of f faulty peers during an outage of the others, so a lower threshold would let those delete an honest validator's shares.
  Only a proof of the later epoch settles it, and validators serve nothing to an unlisted key.
- **Failed attempt:** One peer's refusals sufficed while the validator had no quorum. That fixes the open case, but one faulty peer then makes all honest validators
  delete their shares during a partition, and credited updates are never summed (`TestRejectionsByOneFaultyPeerDuringAPartitionCostNoRound`).
  The validator receives the same in both tests, so no local rule passes both.
- **Second fix:** A former validator's key passes the TLS handshake, and its upgrade request gets status 410 with the epoch proofs up to its departure. It opens no
  connection, and gets that body once a minute from each peer. One honest peer now suffices, and no faulty one can forge the proof. A stolen key learns only the validator
  lists that its owner was entitled to, and the one that followed. `TestValidatorWithOneRemainingPeerDeletesItsSecrets` was the expected failure. No protocol helps if no honest peer remains.
