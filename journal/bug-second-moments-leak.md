# Second moments show a lone patient and rare centered codes

Partly open. **Found by** a model's trial on real processes.

| Symptom in two successive models | Cause | Expected failure |
|---|---|---|
| The first eigenvector of a class's change gives its only patient's 48 values within 6 to 13%, up to a factor, and in 275925f within 7 to 9% | Independent noise averages out over the 48 copies of each value | `TestSecondMomentsDoNotShowTheOnlyPatientOfAClass` |
| The diagonal of XᵀX gives one site's rare codes if sites add a ridge and center the indicators, as in 275925f | Centering leaves no zero, so the matrix is whitened and gets no floor | `TestNormalEquationsDoNotShowRareCenteredCodes` |
| It gives most of them if sites add a ridge to sums of raw indicators | The ridge makes the diagonal of an absent code active | `TestNormalEquationsWithASiteRidgeDoNotShowRareRawCodes` |
| It gives them if the indicators are standardized, with or without a ridge | One patient adds the inverse of the code's rate, far more than any floor | `TestNormalEquationsDoNotShowRareStandardizedCodes` |

**Fixed part.** [Whitened noise](bug-noise-ignored-correlations.md) only scales a difference of low rank, and gave the patient's values within 1 to 3%. So in a matrix xxᵀ plus a ridge, x itself now gets noise before the whitened noise.
With the real encoder, the eigenvector's error for 48 normal values rose from between 8 and 11% to between 41 and 45% in the first round, and is 28 to 36% in round 20. The first test above failed before.
It still expects a failure for a patient with a zero, whose matrix needs the floor and is not whitened. It expects another for a matrix without a ridge.

**Cost.** That noise adds up to a quarter of x² to the expected diagonal, and keeps 98% of the signs of x. Beside two large classes in one tensor, the error is now 54 to 86%, for 84 to 100% under independent noise.

**Failed attempts.** Absent centered codes form a block of rank one. Giving such a matrix the ordinary noise still showed codes with unequal rates without an error.
Taking a diagonal element for inactive if the rest of its row is inactive hid raw codes under a site's ridge, with 97 to 100% errors for 3 to 53%. But every such ridge regression then lost 18 to 23 points, for 2 to 9.
On paper, a floor for standardized codes must reach one patient's term, 1/rate. At a rate of 0.002, that exceeds the whole diagonal element of a common feature with 400 patients.

## The floor makes XᵀX indefinite

Without a ridge, XᵀX with absent codes is singular and is not whitened. The floor that hides those codes exceeds a small ridge that the solver adds.
That always held for raw indicators. [The rule for decayed weights](bug-noise-missed-adaptive-decay.md) extends it to centered ones.
Real processes with 4 workstations averaged 64 matrices of each kind, with 400 patients per site and 40 absent codes among 60 features. The ranges cover sums and means, and normal and binary common features.

| Indicators | Points lost with ridge 1, before that rule | Now | Now with ridge 100 | Matrices that show rare codes, before | Now |
|---|---|---|---|---|---|
| Raw | 21 to 24 | 20 to 25 | 1 to 3 | 0 | 0 |
| Centered | 1 to 9 | 18 to 21 | 2 to 3 | 53 | 2 |
| Standardized | 2 | [2 to 3](bug-growing-lines-taken-for-static.md) | 1 to 2 | 64 | 64 |

**Failed attempt.** Without that rule and the one for static lines, centered indicators lost 1 to 8 points, but 53 matrices showed the codes again. The rule stays, because a larger ridge restores the accuracy
of a published model, and nothing takes back a disclosed code. For the same reason, symmetric matrices are left out of [the comparison with the previous update](bug-noise-ruins-raw-regressions.md).

**Tests.** `TestNormalEquationsWithAbsentCodesKeepTheirAccuracyWithASmallRidge` is expected to fail. `TestSingularNormalEquationsHideRareCodesAndAreAccurateWithALargeRidge` checks the workaround.
