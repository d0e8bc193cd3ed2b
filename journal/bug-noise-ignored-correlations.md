# Independent noise cost naive Bayes and discriminant analysis their accuracy

**Found by** a model's trials of the default noise.

**Symptom.** With four sites, Gaussian naive Bayes lost 2.6 points if the sites differed by half a standard deviation. Models that invert a covariance matrix lost 20 to 35.

**Cause.** Each element had its own draw. A site's offset cancels between two classes, and its differences are small along the small eigenvalues of a covariance matrix. The noise had neither property.

**Fix.** The noise follows the correlations of the differences.

| Tensor | Rule |
|---|---|
| A matrix with at most 64 similar lines | The lines share one draw for the common part of their differences. Contrasts and floors stay independent, and each element keeps its variance |
| Positive definite matrices up to order 512, without a zero or unchanged element off the diagonal | Both terms apply in the basis of the Cholesky factor L. The result is L·M·Mᵀ·Lᵀ with E[M·Mᵀ] = I, so it is unbiased and positive definite |
| Means before or after such a tensor | The same basis, if their differences are likelier under the matrix than under its inverse |

The first model now loses 1.2 points, and linear and quadratic discriminants and normal equations 0.2 to 1.5 ([all figures](noise-by-model-kind.md)).

**Tests.** `TestNaiveBayesKeepsItsAccuracyWithDifferentSites`, `TestCovarianceMatrixStaysPositiveDefinite` and `TestLinearDiscriminantKeepsItsAccuracy` failed before.
`TestWhitenedNoiseIsUnbiasedAndCoversEachElement` requires noise of at least 0.45 of each element's difference.

**Failed attempts.** Whitening every adjacent vector cost coefficients beside a Hessian 22 points. A limit on the variance that whitening adds never let means leave the independent noise, which caused that excess.

**Cost.** A contrast, or a direction with a small eigenvalue, now has noise in proportion to its own difference, and so less than before.

**Open.** Five classes with such offsets still lose 2.9 points, and a discriminant with offsets of 0.4 loses 2.6. A discriminant on raw values needs about 20 rounds to come within 2 points.
The expected failures are `TestLinearDiscriminantKeepsItsAccuracyWithDifferentSites` and `TestNaiveBayesKeepsItsAccuracyWithSmallClasses`, whose noise follows differences between sites that never shrink,
and `TestLinearDiscriminantOnRawValuesIsAccurateFromTheSecondRound`. Whitened noise also [leaks](bug-second-moments-leak.md).
If raw variances span nine decades, one integer unit exceeds the small eigenvalues, also without noise (`TestCovariancesInTinyUnitsStayPositiveDefinite`, expected to fail).
Lowering the least limit of an element from 512 to 1 passed that test, but `TestFlattenedTablesDoNotShowTheFirstPatientOfAClass` then failed, so it was dropped.
