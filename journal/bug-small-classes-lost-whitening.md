# One small class made all covariance matrices indefinite

**Found by** a model's trial, on real processes, of [the fix for a lone patient](bug-second-moments-leak.md).

**Symptom.** Quadratic discriminant analysis with 3 classes, 20 features and 4 workstations lost these points to plain averaging:

| Patients of one class at one or all sites | 275925f | Always whitened | Not up to rank 8 | Now |
|---|---|---|---|---|
| 2, a covariance of rank one | 21 to 40 | 0 to 8 | 21 to 38 | 1 to 11 |
| 5 | 18 to 39 | 1 to 3 | 17 to 35 | 1 to 3 |

**Cause.** One matrix with a rank of at most 8 off the diagonal gave its whole tensor independent noise, which exceeds the small eigenvalues.

**Fix.** All are whitened, and one of rank one first [gets noise on its vector](bug-second-moments-leak.md).
`TestSecondMomentsOfSeveralPatientsStayPositiveDefinite` and `TestSecondMomentsOfALonePatientStayPositiveDefinite` failed before.

**Cost.** Whitened noise hardly turns the subspace that a few patients span.
