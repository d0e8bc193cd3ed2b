# `genesis install` kept a file that clients refuse

- **Found by** a model's review of the [refusal of signatures with torsion](bug-signature-with-torsion.md).
- **Symptom.** A genesis file with such a signature had been copied into a validator directory. Installing a valid file succeeded, but the signature stayed, and `genesis export` still failed.
- **Cause.** The command kept any signed file of the same ledger, and that file's epoch proofs take precedence over those of `trust.json` and the store.
- **Fix.** It replaces a file that fails the strict check. It fails if the new file has fewer epochs.
- **Cost.** None. The validator serves the new proofs from its next start.
- **Test.** `cli.TestInstallReplacesGenesisFileWithTorsion` failed before.
