# A strongly correlated prior leaves a lone patient visible in round 1

Open. **Found by** a model's trial of [the fix for equal sites](bug-isolated-direction-ruins-equal-sites.md), which caused it, on real processes.

**Symptom.** Four sites sent XᵀX plus a public prior, only one had a patient, and the first model held the raw means. These are the median errors of 12 values in round 1, in standard deviations, where 1 is a guess. Each is one run of 40 patients:

| Correlations of the prior and the patients | Before that fix | Now |
|---|---|---|
| All 0.3 | 1.20 and 1.11 | 1.11 and 1.25 |
| 0.8 within three panels | 1.09 and 1.04 | 0.74 and 0.79 |
| 0.8 between neighbors | 1.21 and 1.21 | 0.79 and 0.77 |
| 0.5 with alternating signs | 1.08 and 1.19 | 0.61 and 0.60 |

In the last row, a quarter of the patients show within 6%, for none before. Rounds 2 and 3 are unchanged.

**Cause.** `hasSingleFactor` takes the prior's correlations for further factors, so the patient's direction loses its least deviation.

**Failed attempt.** Keeping that deviation if most squared Cholesky pivots of the remainder are at least 1/8 of its diagonal restored errors of 1.0 to 1.2.
But it took regressions on 48 noisy features of two factors to an R² below -10 in 9 of 16 seeds, where none is below 0.68 now. The fix for equal sites stays for the same reason.

**Test.** `TestFirstRoundHidesALonePatientUnderACorrelatedPrior` expects the failure.
