# Second moments show a lone patient and rare centered codes

Open. **Found by** a model's trial on real processes.

| Symptom in two successive models | Cause | Expected failure |
|---|---|---|
| The first eigenvector of a class's change gives its only patient's 48 values within 2%, up to a factor. 275925f gave them within 7 to 9% | [Whitened noise](bug-noise-ignored-correlations.md) scales a difference of rank one and hardly turns it. Independent noise averages out over its 48 copies | `TestSecondMomentsDoNotShowTheOnlyPatientOfAClass` |
| The diagonal of XᵀX gives one site's rare codes if the indicators are centered or standardized, as in 275925f | Centering leaves no zero, so the matrix is whitened and gets no floor | `TestNormalEquationsDoNotShowRareCenteredCodes` |

**Failed attempt.** Both matrices have rank one off the diagonal, in all features or in the absent ones. Vanishing minors found them, and they got the ordinary noise.
The patient's values were still within 6%. Codes with unequal rates still showed without an error, and the normal equations lost 12 to 17 points where they lose 0.4 to 2.4.
