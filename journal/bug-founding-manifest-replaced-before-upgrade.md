# A large founding manifest that protocol 3 had replaced could not be restored

- **Found by** a model's reading of [the earlier fix](bug-large-manifest-not-restorable.md), and shown with an upgrade from 275925f.
- **Symptom.** `governance propose rollback` to a retained founding model with a manifest above 192 KiB was refused.
- **Cause.** Such a manifest fits no proposal, and only protocol 4 keeps it in the state when it is replaced.
- **Fix.** Execution takes it from the genesis file, which the ledger ID fixes for all validators. Blocks of protocol 3 do not.
- **Test.** `governance.TestRollbackRestoresAFoundingManifestThatProtocol3Replaced`.
- **Cost.** `validator export-log` reads no genesis file. If such a rollback is among the blocks after the stored snapshot, its count of
  uncertified entries can be wrong. The exported entries are not affected.
