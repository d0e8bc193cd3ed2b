# One small class made all covariance matrices indefinite

Partly open. **Found by** a model's trial, on real processes, of [the fix for a lone patient](bug-second-moments-leak.md).

**Symptom.** Quadratic discriminant analysis with 3 classes, 20 features and 4 workstations lost these points to plain averaging:

| Patients of one class at one or all sites | 275925f | Always whitened | Not up to rank 8 | Now |
|---|---|---|---|---|
| 2, a covariance of rank one | 21 to 40 | 0 to 8 | 21 to 38 | 21 to 36 |
| 5 | 18 to 39 | 1 to 3 | 17 to 35 | 1 to 3 |

**Cause.** One matrix with a rank of at most 8 off the diagonal gave its whole tensor independent noise, which exceeds the small eigenvalues.

**Fix.** Only rank one does so. `TestSecondMomentsOfSeveralPatientsStayPositiveDefinite` failed before.

**Cost.** Whitened noise hardly turns the subspace that a few patients span.

**Open.** Whitening rank one too restores most of the accuracy, but gives a lone patient's values within 1 to 3%, more precisely than 275925f did. So that case keeps the noise and the loss of that release.
`TestSecondMomentsOfALonePatientStayPositiveDefinite` is expected to fail. Random factors for the features of such a matrix would keep it positive definite, and were not tried.
