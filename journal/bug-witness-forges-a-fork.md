# One witness could raise a false `fork` with the keys of an ended epoch

- **Found by:** a model's review of the witness code.
- **Symptom:** With one forged `witnessed.json`, `audit verify` said that an honest log was rewritten, and `audit sync`
  reported `fork` or `rollback`.
- **Cause:** A file counted as proof if a quorum of any epoch had signed its head, but the fault limit covers only the
  latest epoch.
- **Fix:** A head that does not descend from the latest known epoch proves a fork only if the cosigners of all such
  contradicting heads satisfy the policy. Otherwise the verdict is `incomplete` and names them. Ignoring the file was
  rejected: a quorum could then hide a rewrite from one honest witness by changing a validator.
- **Test:** `TestKeysOfAnEndedEpochProveAForkOnlyWithThePolicysWitnesses`, with scripted validators.
- **Cost:** A true rewrite that is followed by a change of validators is `incomplete` until the auditor has the files of
  enough witnesses. It is never valid. Under a policy that one witness satisfies, that witness is still believed.
