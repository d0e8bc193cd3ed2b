# The test tools read a zero-padded flag as octal

- **Found by** a model's review of the [same fix in `fedledger`](bug-zero-padded-flags.md).
- **Symptom.** `fedledger-simulate --seed 012` ran seed 10, and `fedledger-bench` refused `--validators 09`.
- **Cause.** Only the root command of `fedledger` made its integer flags decimal.
- **Fix.** Both tools call `cli.RequireDecimalFlags`.
- **Tests.** `TestZeroPaddedSeedIsDecimal` and `TestZeroPaddedFlagIsDecimal`.
- **Cost.** The prefixes `0x`, `0o` and `0b` are refused.
