# The noise for a lone patient ruined a linear forecaster

Partly open. **Found by** a model's trial of [the noise on a dominant direction](bug-whitening-shows-a-dominant-direction.md), which caused it, on real processes.

**Symptom.** Four equal sites sent XᵀX/n and Xᵀy/n of 12 lags of a smooth, standardized signal. This is the median R² of rounds 11 to 20, as the range of six seeds:

| One site's patients | Without that noise | With it | Now |
|---|---|---|---|
| 1.3 times the others' deviation | 0.97 to 0.98 | 0.54 to 0.98 | 0.97 to 0.98 |
| 1.5 times | 0.93 to 0.97 | -28 to 0.47 | 0.94 to 0.97 |
| A mean 1.5 deviations higher | 0.96 to 0.98 | -16 to 0.01 | 0.96 to 0.98 |

**Cause.** Such a site adds to the dominant direction in every round, so it passed for a lone patient. Independent noise on each feature then exceeded the small eigenvalues.

**Fix.** A site with collinear features is exempt if its moments exceed the global ones by a small factor in every direction (`moment_ratio.go`).
The limit is below the inverse of the site's share of the weight, to which a lone patient's factor would converge without noise.
That also spares the raw sums of a site with 1,000 patients beside three with 200: with the real encoder, their whitened error in round 20 falls from 24 to 0.5.

**Tests.** `TestCollinearMomentsOfADifferentPopulationKeepTheirSmallEigenvalues` and the second case of `TestSumsOfALargeSiteAreNotTakenForALonePatient` failed before.

**Cost.** Up to two more factorizations of each matrix with a dominant direction, which were not timed.

**Failed attempts.** Without the condition of collinearity, up to 4 of 240 models showed a lone patient under a strong prior, for none before. Raising the least relative change to 0.55 left a site with twice the deviation ruined, which now gets 0.85 to 0.93.

**Open.** Round 3 is still ruined, even with equal sites. So are most later rounds with three times the deviation or a mean 2 deviations away, and with one raw feature whose mean is 6 deviations away.
A site with half the weight is ruined at twice the deviation. A distant mean adds a matrix of rank one, as a lone patient does.
`TestCollinearMomentsOfADistantPopulationKeepTheirSmallEigenvalues` is expected to fail. The noise stays, because the disclosure that it prevents is worse.
