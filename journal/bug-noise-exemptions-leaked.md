# Two exemptions from the noise leaked

**Found by** a model's review of [the fixes for padding rows and raw means](bug-noise-on-padding-and-raw-means.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A class without patients stayed exactly zero, so two models showed when its first patient came, under that site's noise alone | A signed table's only row of zeros passed for padding, and so did the first two and the last row of most tables | The first exemption is undone. The others need at least 32 rows and more rows than columns. Row 0 is also exempt under the name of an embedding | `TestClassWithoutPatientsGetsNoise` |
| Log-normal coefficients showed 13 of 16 rare codes | They passed for raw means, and lost the noise in proportion to their values | The exponents of raw statistics must correlate with those of their differences, as a unit makes them | `TestHeavyTailedCoefficientsDoNotShowRareCodes` |

**Cost.** Padding at another index, or in a small embedding without such a name, gets the floor again. That cost 0.5 to 2.7 points on an unmasked sum, and up to 6 in an earlier trial.
`TestPaddingRowStaysZeroAtAnyIndex` and `TestPaddingRowStaysZeroInAnEmbeddingOfFourRows` are expected failures again: a padding row and an empty class are the same input, and a leak is worse.

**Open.** A real code whose row is zero at an exempt index stays exactly zero until somebody trains it (`TestLastCodeOfAVocabularyGetsNoise`). Without any exemption, ordinary
embeddings [lost 3 to 18 points](bug-noise-floor-gaps.md).
