# A founding model with a manifest above 192 KiB could not be restored

- **Found by** a model's comparison of the documents, and shown by a test.
- **Symptom.** After another model had replaced it, `governance propose rollback` was refused, although the model was retained.
- **Cause.** A rollback carries its manifest. A genesis file allows one of 1 MiB, and a proposal 192 KiB.
- **Fix.** From protocol 4 on, the governance state keeps such a manifest when it is replaced, and the rollback names it by its digest.
  Only the founding manifest can be that large, so there is at most one.
- **Rejected.** A higher limit for proposals: open ones are part of each snapshot, and 148 of 1 MiB exceed a snapshot's limit.
- **Tests.** `governance.TestRollbackRestoresAReplacedManifestThatFitsNoProposal`, `TestSnapshotOfProtocol3KeepsNoReplacedManifest`.
- **Cost.** Up to 1 MiB in each later snapshot of such a consortium. A manifest that an earlier protocol replaced [comes from the genesis file](bug-founding-manifest-replaced-before-upgrade.md).
