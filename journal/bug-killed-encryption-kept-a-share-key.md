# A killed `encryption apply` left a copy of a share key

**Found by** a model's trial of the operator's and auditor's tools.

**Symptom.** After a kill between the write and the rename, `keys/.share-000001.key.partial-*` outlived rotations and the removal of the validator.

**Cause.** Deletion listed only complete key files.

**Fix.** Deleting or encrypting a key also deletes its partial files.

**Test.** `keyfile.TestDeletionRemovesPartialCopiesOfAShareKey` failed before.
