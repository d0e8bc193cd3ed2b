# An unmasked update outlasted the next start

Found by a model's trial of the clients on 472dff7.

- **How it showed.** `held-update` of an ended study with differential privacy stayed on the disk for good, without noise or mask.
- **Cause.** Only a served study removed its file, and the agent held updates under every policy.
- **Fix.** The file exists only under adaptive limits, and is encrypted with a key that derives from the workstation's. A start encrypts one of format 5, and removes the files of studies that it does not serve.
- **Cost.** Without `FEDLEDGER_ENCRYPTION_KEY_FILE`, whoever has the disk has that key too. A study that one start does not serve lost its held update, until [a later fix](bug-query-erased-a-held-update.md).
- **Test.** `agent.TestUpdatesOfUnservedStudiesAreRemoved`, `agent.TestPlaintextUpdateOfFormat5IsEncryptedAtTheStart` and the test of [the crash](bug-crash-dropped-a-held-update.md), which failed before.
