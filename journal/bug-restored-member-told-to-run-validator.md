# `doctor` told a restored member to run a validator

- **Found by:** a model's trial of backup, restore and upgrade.
- **Symptom:** A member that had joined after the founding restored a backup of 275925f. `doctor` advised `validator run`, which never
  became ready, and `validator verify` asked whether the disk was mounted.
- **Cause:** Such a backup has the same files as a validator's backup without data, and `LoadRole` defaults to a validator.
  The gateway also did not sync the round that shows its role, so `hospital revoke` could still fail directly after `gateway status --wait`.
- **Fix:** The files cannot decide the role, so `restore`, `doctor`, `validator run`, `verify` and `backup` say that, and name
  `gateway run`. One start with it stores the role, in a synced write.
- **Test:** `TestMemberRestoredWithoutItsRoleIsToldToRunAGateway`, `TestOtherProcessesSeeTheFirstSavedRoundImmediately`.
- **Cost:** A validator in the same state gets the same note, until it has a ledger. A light gateway syncs once more per data directory.
