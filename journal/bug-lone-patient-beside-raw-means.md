# Raw means in the global matrix left a lone patient visible

Partly open. **Found by** a model's trial of [the noise on a dominant direction](bug-whitening-shows-a-dominant-direction.md) on real processes.

**Symptom.** Four sites sent XᵀX plus a public prior, and only one had a patient. These are median errors of the patient's 12 raw values as read from the model of round 1, in standard deviations of the population, where 1 is a guess:

| The population's means are in | Before | Now |
|---|---|---|
| The first model | 0.21 and 0.28 | 1.05 |
| The prior, as three average patients | 0.29 and 0.33 | 0.65 |

**Cause.** The patient changed the matrix by less than a third, so it only got whitened noise.

**Fix.** If the site's moment in one direction is at least 32 times the global one, that direction gets the noise of a lone patient (`decomposeIsolatedDirection`).

**Tests.** `TestFirstModelWithRawMeansDoesNotDiscloseALonePatient` and `TestFirstRoundHidesMostLonePatientsUnderAPriorWithRawMeans` failed before. In the second, 3 of 20 patients still show, for 16 before.

**Cost.** One more factorization of each matrix with a dominant direction, which was not timed.

**Open.** If the means are in the prior, about one later round in five still has an error below 0.3, as before. The global matrix then holds part of the patient, which lowers the factor.
`TestLaterRoundsDoNotShowALonePatientUnderAPriorWithRawMeans` is expected to fail.

**Failed attempts.** With the real encoder, a limit of 5 instead of 32 left under 1% of such rounds, 10 left 3%, and 20 left 16%. But the noise then keeps a population above the limit too.
With 5, a regression on raw features fell from an R² of about 0.8 to below 0 in three of five seeds if one feature's mean was 3 deviations lower at one site. With 10, the same happened at 5 deviations in four seeds, and with 20 in one.
