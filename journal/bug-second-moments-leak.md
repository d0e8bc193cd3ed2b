# Second moments show a lone patient and rare centered codes

Partly open. **Found by** a model's trial on real processes.

| Symptom in two successive models | Cause | Expected failure |
|---|---|---|
| The first eigenvector of a class's change gives its only patient's 48 values within 6 to 12%, up to a factor, and in 275925f within 7 to 9% | Independent noise averages out over the 48 copies of each value | `TestSecondMomentsDoNotShowTheOnlyPatientOfAClass` |
| The diagonal of XᵀX gives one site's rare codes if the indicators are centered or standardized, as in 275925f | Centering leaves no zero, so the matrix is whitened and gets no floor | `TestNormalEquationsDoNotShowRareCenteredCodes` |

**Fixed part.** [Whitened noise](bug-noise-ignored-correlations.md) only scales a difference of low rank, and gave the patient's values within 1 to 3%. A matrix whose rank off the diagonal
is at most 8 is no longer whitened, whatever its ridge. `TestSecondMomentsOfALonePatientGetIndependentNoise` failed before. A factor model with at most 8 factors,
sent as a full matrix, thus gets independent noise too.

**Failed attempt.** Absent centered codes form a block of rank one. Giving such a matrix the ordinary noise still showed codes with unequal rates without an error.

**Side effect.** With [the floor for decayed weights](bug-noise-missed-adaptive-decay.md), NumPy normal equations with 40 absent codes of 60 changed as follows. Errors are in % of the rare codes.

| Indicators | Points lost before | Now | Errors before | Now |
|---|---|---|---|---|
| Centered | 0.4 | 8.1 | 5 | 75 |
| Standardized | 2.4 | 14.8 | 0 | 0 |
