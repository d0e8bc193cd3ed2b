# Padding rows and signed raw means got too much noise

**Found by** a model's [fourth and fifth trials](bug-vectors-show-rare-labels.md) of the default noise.

| Symptom | Cause | Fix | Tests |
|---|---|---|---|
| A padding row at index 3, or among 4 rows, moved. That cost up to 6 points | Only the usual indexes were exempt | A signed matrix's only row of zeros is exempt too | `TestPaddingRowStaysZeroAtAnyIndex`, `TestPaddingRowStaysZeroInAnEmbeddingOfFourRows` |
| Signed raw means had an error of 1.7 to 1.9 standard deviations, and plain averaging 0.10 | They passed for weights | A vector of mostly one sign whose exponents vary more than those of Laplace values is no weights. The error is 0.11 | `TestLongVectorOfSignedRawMeansStaysAccurate`, `TestShortVectorOfNegatedRawMeansStaysAccurate` |

**Both fixes [leaked](bug-noise-exemptions-leaked.md).** The first was undone, and the second narrowed.

**Cost.** If the only row of zeros is a real code or class, the models show the first round in which anybody trained it. Exempting several such rows [showed rare codes](bug-noise-floor-gaps.md), so
among several, a padding row still needs a usual index.
