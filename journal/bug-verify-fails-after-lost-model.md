# After the loss of a model, no backup passed `validator verify`

- **Found by** a model's trial of the operator's commands.
- **Symptom.** `verify` failed for every backup made with `--allow-missing-models`, so its exit code did not tell a damaged one. It also failed for a standby's backup of format 2.
- **Cause.** A lost model stays retained after its replacement, and `verify` required every retained model, also of a standby.
- **Fix.** `verify` accepts `--allow-missing-models`, and then prints the missing count instead of `intact`. A key that the stored ledger has as a standby needs no models.
- **Cost.** One more flag.
- **Tests.** `TestVerifyAllowsAMissingModelButNoDamagedOne`, `TestLedgerOfAStandbyRequiresNoBlobs`.
