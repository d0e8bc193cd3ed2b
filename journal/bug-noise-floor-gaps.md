# Gaps and a regression of the noise's floor

Found by a model's trial of [the new noise](bug-noise-left-zeros-exact.md) on real processes, with kinds of model that its design had not used. The tests are in package `model`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A regression on raw values fell from 95% to between 49 and 65% if one site lacked one feature. The former noise had not done that | That coefficient was inactive, and got the floor of much larger ones | Without an active column to give the unit, the floor falls with the share of inactive elements | `TestFloorSparesAMissingFeatureOfADenseRegression` |
| After 300 steps of AdamW, or with normalized rows, two models gave one workstation's rare codes | Rounding errors exceeded the tolerance for a common decay, and each normalized row has its own factor | The tolerance follows the decay, and a row that is only scaled is inactive | `TestDirectionsDoNotShowTheRareCodesOfAnEmbedding` |
| The cosine with the model's head gave those codes | Decoys had no direction | Two thirds of a decoy's variance follow a random active line | The same |
| The findings of a new class were exact if one light workstation alone changed a table of counts | The floor was shared with workstations that added none | The whole floor applies where it has no bias, and in a row of sums that the update outweighs | `TestLoneChangeOfCountsIsCoveredInALargeRoster` |
| A tensor that was only pruned kept exact values | No element was active | The floor then follows all differences | `TestPruningAloneLeavesNoElementExact` |
| Sums before their counts lost their floor | They were taken for the means of constant features | Only a decaying variance limits the floor | `TestSumsBeforeCountsKeepTheirFloor` |
| The padding row of an embedding moved, which cost 3 to 18 points | It passed for a rare code | An unchanged zero row at a usual padding index gets no floor. Exempting all zero rows showed rare codes | `TestPaddingRowOfAnEmbeddingStaysZero` |
| A Kaplan-Meier survival of 80% became 37% | The bias of the reflected floor added up over 1,725 empty cells | The floors' sum is bounded, and a factor keeps the table's expected sum. Empty cells of very sparse tables thus have little cover | `TestFloorKeepsTheSumsOfASparseHistogram` |
| With centered inputs, the columns of a layer showed rare codes | Their tiny differences passed for a small unit | A column of values with both signs keeps half of the spread | `TestColumnsWithTinyDifferencesDoNotShowRareCodes` |
| Without noise, new cells of a table got 0.9% of their values | A zero had [the smallest limit](bug-resolution-of-small-elements.md) | It has the tensor's, as does every element without noise | `TestZeroHasTheWholeLimitOfItsTensor` |
| So did the rows of a transposed kernel, a regression's coefficients and the biases of rare labels | The same | In weights, the second term is again at least the value times the tensor's relative change | `TestRowsWithTinyDifferencesDoNotShowRareCodes` |
| One large constant absorbed the correction of a table's sum | The factor applied to whole values | It applies to their changed parts | `TestUnchangedLargeCountDoesNotAbsorbTheBiasOfOthers` |

## Still open

Each has a test that is expected to fail. [Unequal priors](bug-noise-missed-priors.md) and [covariances](bug-noise-ignored-correlations.md) were fixed later.

| Fault | Attempt | Test |
|---|---|---|
| The first regression remains if about half of the tensor is inactive | At zero, one workstation cannot tell a missing feature from a rare code. On paper, a limit by the element's value lets the floor of rare codes decay to nothing | `TestFloorSparesAMissingFeatureOfASparseRegression` |
| Up to a fifth of a sparse update's counts moves to empty cells. A Markov model gave a mortality of 26% for 24.4% | Noise on a zero is biased unless it can be negative, and the logarithm of a negative count is NaN. Without it, zeros are exact | `TestEmptyCellsOfCountsHaveNoBias` |
