# After a restore, an old list restored a revoked key

- **Found by:** a model's trial of the [first fix](bug-enrollment-restores-revoked-key.md).
- **Symptom:** A hospital revoked a workstation, gave its name a new key and restored an earlier backup. Its old list
  then enrolled the revoked key again.
- **Cause:** The first fix recorded replaced keys in a local file. A restore, a new directory and concurrent commands
  lost them, and earlier releases never wrote them.
- **Fix:** From protocol 4 the replicated state has an 8-byte prefix of each replaced key, and the file is gone. For keys
  that an earlier protocol replaced, or that exceed the state's bound, the command reads the log. Requiring a flag for
  each new key of an active name was rejected: it breaks a documented use, and misses a name that was revoked twice.
- **Limit:** The log is read only if a row gives an existing name an unknown key, as an old list does. Such an old key
  under a name that was never enrolled is not recognized.
- **Test:** `revoked_key.sh` in `cmd/fedledger`, `TestReplacedKeysOutlastTheRoundAndAreBounded`,
  `TestKeysThatOnlyTheLogHoldsAreRefused`.
- **Cost:** Up to 64 bytes of state for each name. In an upgraded ledger, replacing a key reads the log up to the upgrade.
