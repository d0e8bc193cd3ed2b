# Whitened noise showed a lone patient under a full prior

Partly open. **Found by** a model's trial of [the noise for a lone patient](bug-second-moments-leak.md) on real processes.

**Symptom.** Four sites sent XᵀX plus a public prior, and only one had a patient. The first eigenvector of the first model, less the prior, gave that patient's 12 raw values.
These are median errors in standard deviations of the population, where 1 is no better than a guess:

| Matrix | 275925f | Before | Now |
|---|---|---|---|
| A full prior covariance | 0.96 | 0.13 | 2.66 |
| A ridge, rounded to 4 decimals | 0.92 | 0.13 | 2.60 |
| A ridge for each feature, rounded to 7 digits | 0.94 | 0.21 | 3.24 |

**Cause.** Whitened noise only scales a direction that dominates its matrix. The patient's values got noise of their own only if the matrix had exactly rank one off its diagonal.

**Fix.** Any dominant direction gets that noise, if the update adds to it and changes the correlations by at least a third. The moments of a population converge, so they soon stop meeting that condition.
Those of a lone patient stay far from the average. The remainder of the matrix gets a floor, because it lacks the prior's part of the direction.

**Test.** All four cases of `TestSecondMomentsWithAFullPriorOrRoundingDoNotShowALonePatient` failed before.

**Cost.**

- Strongly correlated features get more noise in the first rounds. After 20, the whitened errors of such matrices of equal sites are about as before.
- Nearly collinear features lose more. One run with a residual of 10⁻³ had the whitened error 1.6 for 0.7.
- A quadratic discriminant with 5 or 12 patients in its small class loses 2 to 8 points, for 1 to 3 before and 19 to 36 in 275925f.
- Raw sums of a site with 1.5 times the average get this noise in every round. With sites of 200 patients beside one of 400 or 1,000, the whitened error is 2 to 24, for 0.3 to 0.6 before and 113 to 266 in 275925f.
  [A later change](bug-dominant-direction-noise-on-populations.md) exempts those sites.

**Failed attempts.** A threshold on the mean correlation would miss raw features beside centered ones, so the rule uses the first eigenvalue.
Exempting a site that exceeds the global matrix in most directions spared most large sites, but showed a rounded patient in about one round of ten.

**Open.** Earlier noise can bring the global matrix close to the site's, and the next model then shows the patient. With the real encoder, that took one of 4,000 rounds for a site with a quarter of the weight,
and about one of 30 with half of it (`TestSecondMomentsDoNotShowALonePatientAtASiteWithHalfTheWeight`, expected to fail). Also covering updates that lower the direction by up to a third left such rounds, and cost unequal sums more.
