# `genesis install` kept a file with abandoned epochs

- **Found by** a model's trial of the recovery from a quorum's loss of data.
- **Symptom.** A validator had been set up with a genesis file of an epoch that was then lost. After the documented steps, `genesis install` succeeded,
  but the start failed with "the trust file contradicts the genesis file", and `doctor` advised the same steps.
- **Cause.** The command keeps an installed file of the same ledger, and compared the new epochs only with `trust.json`.
- **Fix.** It fails before any change if the installed file has an epoch that neither the new file nor `trust.json` has, and says to move it away. Both documented procedures have that step.
- **Rejected.** Overwriting the file would let an old export move the trust back without notice.
- **Test.** `fedledger.TestInstallRefusesToKeepAnAbandonedEpoch`.
- **Cost.** One more manual step in those procedures.
