# The noise on an isolated direction kept XᵀX of equal sites ruined

Partly open. **Found by** a model's trial of [the fix for a lone patient beside raw means](bug-lone-patient-beside-raw-means.md), which caused it, on real processes.

**Symptom.** Four sites of one distribution, with 400 patients each, sent XᵀX/n + 0.001·I and Xᵀy/n of 24 collinear, uncentered features. The first matrix was the identity. This is the median R² of rounds 11 to 20 for eight seeds, which is 0.96 without noise:

| Features | Before that fix | With it | Now |
|---|---|---|---|
| Spectral channels | 0.90 to 0.94 | -10 or less in six seeds | 0.89 to 0.94 |
| Two factors | 0.95 to 0.96 | -10 or less in four | 0.94 to 0.96 |
| One factor | 0.95 to 0.96 | -10 or less in four | -10 or less in four |

**Cause.** `decomposeIsolatedDirection` raised the deviation to a third of `noise_ratio`, however small the change. A build without that floor passes.
Going by the code, the noise rotates the global dominant direction, so that each site has an isolated direction in the next round too.

**Fix.** The floor only applies if the matrix has little correlation besides its dominant direction (`hasSingleFactor`).

**Test.** `TestUncenteredMomentsOfSeveralFactorsConvergeAtEqualSites` failed before, in 26 of 32 seeds with two factors and in 27 with four.

**Cost.** A lone patient under a prior with further strong correlations can lose the floor too. In one run of 24 patients under a banded prior, the median error in round 1 went from 1.23 to 0.90 deviations with 24 features, and from 1.13 to 1.17 with 12, where 1 is a guess.
Each matrix with an isolated direction needs another factorization and decomposition, which were not timed.

**Failed attempt.** Without any floor, the error of a lone patient's values in round 1 fell from 0.96 to 0.47 deviations, and `TestFirstModelWithRawMeansDoesNotDiscloseALonePatient` failed.

**Open.** One factor gives moments of rank one plus a diagonal, as a lone patient does, so 24 such features stay ruined in about half of the seeds. Twelve features pass.
`TestUncenteredMomentsOfOneFactorConvergeAtEqualSites` is expected to fail as long as any of its 32 seeds does; 11 do.
