# The deletion of a linked share key left its target

- **Found by:** A model's trial of the [encryption of linked keys](bug-encryption-left-a-linked-key-in-plaintext.md) on real processes.
- **Symptom:** With `share-000001.key` as a symbolic link, `validator restore` succeeded, and the key remained in the link's target.
- **Cause:** `DeleteKey` and `DeleteAllKeys` removed only the link.
- **Fix:** Both remove the link, and then its target and the target's partial copies.
- **Cost:** A read-only target fails the deletion once. Another directory that links to the same target loses its key.
- **Limit:** A crash between the two removals leaves the target. The other order would leave a dangling link, with which no validator starts.
- **Test:** `keyfile.TestDeletionRemovesTheTargetOfALinkedShareKey` failed before.
