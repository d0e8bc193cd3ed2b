# A flipped bit in a derived mask key convicted an honest hospital

Suspected by [a model's review](review-of-layers-limits-and-members.md), and shown by a test.

**How it showed.** With one bit of one pair seed changed between `Mask` and the upload, the workstation's self-check passed, and the
investigation found its commitment false.

**Cause.** The self-check covered the secrets, the layers and the update, but not the keys that are derived from the secrets and wait in memory for the upload.

**Fix.** A changed key changes its whole mask, so the prover expands the first four elements when it derives the keys, and again after
the upload. If they differ it gives no evidence, which costs that round's credit.

**Test.** `layerproof.TestFlippedBitInADerivedKeyGivesNoEvidence`.

**What remains.** A processor that miscalculates once, while it derives or expands a key, is not detected. That would take a second expansion of all masks.
