# Short or mostly positive vectors showed rare labels

**Found by** a model's fourth trial of the default noise, with four workstations.

**Symptom.** Two exported models showed 7.5 of one workstation's 8 rare labels through 250 negative output biases, and 6.6 of 8 rare codes in a
centered regression with 84% positive coefficients. 275925f showed at most 0.5. The padding row of an embedding of width 1 got noise, which
lowered an unmasked sum from 87.6% to 58.8%.

**Cause.** Only tensors that look like weights get noise in proportion to their values. That rule left out a negative vector of at most 256 elements,
and any vector with a non-negative lower quartile. An embedding of width 1 is noised as one row, so it had no padding row.

**Fix.** A vector counts as weights if its lower quartile is negative, or if it has over 256 elements and any negative one. The usual padding indexes are exempt at width 1 too,
if most values are nonzero. A fifth trial showed that without this condition, a one-column kernel that starts at zero kept exact zeros there (`TestAbsentCodesGetNoiseInAColumnVector`).

**Tests.** `TestShortNegativeBiasDoesNotShowRareLabels`, `TestMostlyPositiveCoefficientsDoNotShowRareCodes`, `TestPaddingRowStaysZeroInAnEmbeddingOfWidthOne`.

**Left open then.** [Naive Bayes](bug-noise-ignored-correlations.md), the [regression](bug-noise-missed-backgrounds.md), and [padding rows and raw means](bug-noise-on-padding-and-raw-means.md) were fixed later.

| Case | Measured | 275925f |
|---|---|---|
| A centered regression that starts at zero | Shows 8 of 8 rare codes | The same |
| A padding row at index 3 | 84.3% for 90.3% | 90.3% |
| A padding row among 4 rows | Moves by up to 0.03, with no loss seen | Stays zero |
| Gaussian naive Bayes with different sites | 88.4% for 91.2% | 87.3% |
| 300 raw means, some negative | 73.9% for 87.2% | 70.2% |
| 20 negated raw means | 81.0% for 86.5% | 82.9% |

This fix brought back the last two. It stays, because a leak is worse.
Each of five trials broke the rules that infer a tensor's kind from its values. Declaring padding rows and kinds in the manifest is untried.
