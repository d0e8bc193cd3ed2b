# The check of a run's model ignored rounding

Found by a model's review of checks that were loosened after a failure.

**How it showed.** A correct upgrade run [failed the check of the model's mean](final-runs.md), and passed only with a fixed `norm_limit`. The default limits were thus unchecked.

**Cause.** The tolerance assumed that rounding to integers is finer than the trainer's step, which is false for a small model under the first limit.

**Fix.** `promisecheck` derives each round's integer unit from the log, and adds its variance. The upgrade run was not repeated.

**Test.** `TestToleranceOfTheModelFollowsTheRoundsResolution`.

## Related suspicions that are no bugs

| Suspicion | Evidence |
|---|---|
| The examples' test lets noise scale an update by 0.5, formerly 0.6 or 0.9 | An oversized draw is [scaled down by design](clipping-and-noise.md#allocation). In 12,000 encoded updates of `breast_cancer`, two were scaled below 0.9, the least by 0.85, and the mean by 0.99995 |
| The test of uneven sites draws sizes independently of the hospital | With 92% of the variance between hospitals, one run of 2,400 workstations reached 88.9% after 23 rounds, and plain averaging 87.6% after 20. But 7.1% of the weight was clipped, above the test's 5%, and [another draw lagged more](clipping-and-noise.md#uneven-sites). A few heavy hospitals cannot be told from f liars |
| With 4 hospitals, one update can be 97% of the honest sum | Its own noise leaves a relative error of 0.56 to 0.59 even at 100% (`model.TestDominantUpdateIsHiddenByItsOwnNoise`). The differencing tests require 0.5 |
