# The noise floor vanished in topic models

Partly open. **Found by** a model's trial of further kinds of clinical model on real processes.

**Symptom.** Four sites trained a table of topics by codes. From round 13 on, one site had 8 rare codes, each in one patient. These are the trials in which one threshold on that round's change found exactly those codes:

| Model | Topics and codes | Trials | Before | Now | Purity in %: plain, before, now |
|---|---|---|---|---|---|
| Non-negative factorization | 5 and 300 | 24 | 17 | 0 | 93.7, 94.5, 94.2 |
| The same | 12 and 1,200 | 10 | 10 | 0 | 80.3, 86.3, 80.4 |
| Probabilistic latent semantic analysis | 5 and 300 | 24 | 24 | 0 | 97.4, 96.6, 97.3 |
| The same | 12 and 1,200 | 10 | 10 | 0 | 85.7, 84.0, 85.6 |
| Multinomial mixture | 12 and 1,200 | 10 | 9 | 0 | 93.5, 93.7, 94.3 |

With hard assignments, no trial showed them. Release 275925f showed them in every trial with 5 topics.

**Cause.** `setFloor` caps the floor at 4 times the lower quartile of the active differences. Multiplicative updates reduce a code geometrically in the topics that do not explain it. Those cells stay active, so the floor fell with them.

**Fix.** `excludeVanishingCells` omits them from the quantiles of a non-negative matrix. It requires 16 lines without an active element and a fourfold gain in the quartile, so other tensors get the same noise as before.

**Cost.** 2 to 5% of a topic's mass goes to absent codes, as with hard assignments. Each non-negative matrix takes another pass, which was not timed.
In 18 cases of counts, frequencies, centroids and Gaussian tables beside absent codes, the accuracy moved by at most 0.3 points.
The smallest rates of a heavy-tailed Poisson table came out 2.3 times too high, for 1.8 times before.
In 40 trials, XᵀX of indicators, absent codes and 4 uncentered lab values had an R² of 0.32 with a small ridge, for 0.47 before, and 0.86 with a large one, for 0.87. Plain averaging gives about 0.92.

**Test.** `TestTopicModelDoesNotShowRareCodes` failed before.

**Failed attempt.** Without either condition, and with those cells omitted from all sums, `TestNoiseFollowsTheScaleOfEachElement` failed: a dense table may have a different unit in each cell.

**Open.** With fewer than 16 absent codes, the floor still vanishes, so `TestTopicModelWithFewAbsentCodesDoesNotShowRareCodes` is expected to fail.
Requiring only one empty line passes that test. But with 12 absent codes, real factorizations then still showed the codes in 4 of 6 trials.
