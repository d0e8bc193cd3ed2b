# Concurrent first incremental backups collided

- **Found by** a model's trial of the operator's tools. A backup failed at the rename of a `next-kept-*` file.
- **Cause.** Backups into one directory write the same shared copies, and each removed the other's partial file.
- **Fix.** A backup holds an exclusive lock on `segments` while it writes.
- **Cost.** Backups into one directory run one after the other. On a file system without such locks, one can still fail, and must be repeated.
- **Test.** `operator.TestConcurrentFirstBackupsShareOneDirectory` failed before.
