# `genesis export` wrote a file that it then refused

- **Found by** a model's review of the [refusal of signatures with torsion](bug-signature-with-torsion.md).
- **Symptom.** At a validator with such a signature in an epoch proof, the command failed, but had written the file, even over a valid earlier export.
- **Cause.** The check is part of the fingerprint, which the command computed after the write.
- **Fix.** It computes the fingerprint first.
- **Cost.** None.
- **Test.** `cli.TestExportWritesNoGenesisFileWithTorsion`, which fails with the old order.
