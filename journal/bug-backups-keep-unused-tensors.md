# Incremental backups never deleted kept tensors

**Found by** a model's trial of the operator's tools. The shared `kept-*` files stayed for ever, also those of a deleted study, and each can have 2 GB.

**Cause.** Only archives were rotated. A backup cannot read which copies the older ones need, because they may be encrypted for a recovery key alone.

**Fix.** Each archive gets a plain list of those file names in `references/`, and a backup deletes the copies that no list names.
It deletes none while an archive lacks a list, as one of an earlier release does, or while another backup holds the directory's lock.

**Option not taken.** Modification times would need no list, but a corrected clock would then delete a needed copy.

**Limit.** On a file system without locks, two validators that write to one directory at once can lose a new copy. `verify` reports that, and the next backup replaces it.

**Test.** `operator.TestIncrementalBackupDeletesTheCopiesThatNoArchiveNeeds` failed before.
