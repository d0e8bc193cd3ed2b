# A removed key was served as the bootstrap peer

- **Found by** a model's trials of `remove-hospital` and `replace-key`.
- **Symptom.** After each restart of a validator whose `bootstrap_peer` named a removed or replaced key, that key's process got
  snapshots, blocks, models, aggregates and the log of later rounds.
- **Cause.** Until the ledger was ready, the bootstrap peer was a peer like any validator.
- **Fix.** A bootstrap key that is no validator in the local state is only a source. The node accepts its heartbeats and answers,
  and drops its requests. Such a key still sees the node's own heartbeats and requests until the ledger is ready, and so its
  round and height. Skipping the keys of earlier epochs was rejected, because a removed key can be admitted again.
- **Tests.** `node.TestRemovedBootstrapPeerIsServedNothing`, and `node.TestBootstrapPeerOfALaterEpochIsASource` for the other direction.
