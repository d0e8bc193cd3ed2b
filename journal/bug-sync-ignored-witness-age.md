# `audit sync` ignored the age of cosignatures

- **Found by** a model's trial of witnesses.
- **Symptom.** With a cosignature older than `--witness-max-age`, `sync` exited 0 and `verify` 4. An old file excludes no recent rollback.
- **Cause.** Only the replay checked that recent cosignatures satisfy the policy.
- **Fix.** `sync` makes the same check after it has updated the copy.
- **Test.** `audit.TestSyncUpdatesTheCopyButIsIncompleteWithoutRecentCosignatures`.
