# A received `standby.json` or `request.json` turned a validator into a light gateway

- **Found by** a model's trial of the operator's commands.
- **Symptom.** An operator saved a standby's `standby.json` or a member's `request.json` in the validator's directory, for `gateway enroll` or `governance propose`. From then on `validator backup` and `validator verify` succeeded without the ledger, and the next start ran a light gateway that cast no vote. A member with a damaged `request.json` counted as a validator.
- **Cause.** `LoadRole` did not compare the key in either file with the directory's identity key. Likewise, `gateway init` and `hospital init --member` gave a second role to any key without a share key, such as a restored validator's.
- **Fix.** A file counts only if it is valid and names the identity key. Otherwise the share keys, the genesis file and the stored data decide, and a light gateway's backup names its role in `gateway-role`. Both `init` commands refuse a key to which such a file gives another role.
- **Cost.** `standby.json` must be readable, as `request.json` already had to be. Backups made with the fault still hold no ledger.
- **Tests.** `TestValidatorWithAForeignRoleFileKeepsItsRole`, `TestLightGatewayWithAForeignOrDamagedRoleFileKeepsItsRole`, `TestRoleFollowsAReplacedEncryptedKey`, `TestInitDoesNotChangeTheRoleOfAKey`. `TestStandbyOfFormat2NeedsNoRetainedModels` marked its standby with an empty file, and now writes the key.
