# The noise ruined XᵀX of uncentered vital signs

Partly open. **Found by** a model's trial of covariance matrices on real processes.

**Symptom.** Four sites sent XᵀX and Xᵀy of an intercept, pH, temperature, sodium and pulse. On real processes with 4 seeds, the solution lost these points in rounds 21 to 30:

| Patients per site | Before | Now |
|---|---|---|
| 2,000 | 26 to 28 | 0 to 1.5 |
| 200 | 22 to 36 | 1 to 12 |

**Causes and fixes.** The first fix alone left a loss of 17 to 25 points with 2,000 patients.

| Cause | Fix |
|---|---|
| The matrix is μμᵀ + Σ with a tiny Σ. It passed for [a lone patient's](bug-second-moments-leak.md) and got independent noise | It is whitened if it differs from rank one by more than the rounding to F32, and by very unequal amounts on its diagonal |
| Rounding errors dominate the whitened differences. The second term spread them to the largest eigenvalue, whose noise raised the tensor's limit and thus the next rounding errors | In standardized units, the second term of one whitened element is at most the mean squared norm of a row's differences |

**Tests.** `TestSecondMomentsOfUncenteredVitalSignsKeepTheirSmallEigenvalues` failed before. `TestLonePatientHasNoSampleCovariancesUnderAnyRidge` guards the first fix.

**Cost.** The largest eigenvalues of strongly correlated features get less of the second term. Each whitened element keeps its own term.

**Open.**

- With small sites, the differences of the means make the integer unit too coarse (`TestSecondMomentsOfUncenteredVitalSignsAreAccurateWithSmallSites`, expected to fail). Six vital signs of 200 patients lose up to 13 points without noise too.
- Moments that are uncorrelated within the precision of F32, as three vital signs of 50,000 patients can be, are the same input as one patient with a ridge for each feature. They get that patient's noise
  (`TestSecondMomentsOfUncenteredVitalSignsAreNotTakenForALonePatient`, expected to fail). Three of eight such runs lost 5 to 24 points. Before the fix, all of four lost 12 to 18.
- With balanced labels of ±1, a site's Xᵀy can hold an exact zero, which prevents whitening (`TestProductsWithLabelsThatSumToZeroAreWhitened`, expected to fail). One such run lost 55 points, and 33 before the fix. Labels of 0 and 2 gave the table above.
