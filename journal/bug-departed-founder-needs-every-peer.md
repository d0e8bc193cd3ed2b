# A validator that missed its departure kept its secrets if one former peer was gone

- **Found by:** a model's trial of the [deletion after a departure](bug-departed-validator-keeps-share-key.md) on real processes.
- **Symptom:** One of four validators was replaced while it was down, and then a second one. At its next start, the first kept its shares and share key.
- **Cause:** It needed the refusals of a quorum of its former committee. With four or five validators, those are all of its peers.
- **Fix:** f+1 refusals suffice for a key that every epoch since the founding lists, because no honest validator can be behind its admission.
- **Test:** `node.TestFounderDeletesItsSecretsWhenAnHonestPeerKeepsRejectingItsKey`.
- **Follow-up:** An [added validator](bug-departed-newcomer-needs-every-peer.md) still needed a quorum.
