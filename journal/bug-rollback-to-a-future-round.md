# `DIGEST@ROUND` accepted a round that had not ended

- **Found by:** a model's review of `governance propose rollback`.
- **Symptom:** A mistyped round in the future selected the current entry with that digest, which can have other rules or state than the intended one.
  If a round's result and its replacement had one digest, the digest alone was refused with the advice "select D@5 or D@5".
- **Cause:** Only the form `ROUND` was compared with the current round. The search by digest counted an entry that no argument selects.
- **Fix:** Both forms share the check of the round, and the search skips that entry.
- **Test:** `cli.TestRollbackAcceptsADigestWithItsRound`, `cli.TestRollbackByDigestIgnoresAnEntryReplacedInItsRound`.
- **Cost:** None.
