# Tables per class showed the findings of one patient

**Found by** a model's trial for frequencies, and by a model's [comparison of model kinds](noise-by-model-kind.md) for the others.

**Symptom.** A threshold on the difference of two models gave all or nearly all findings of a class's first patient, in tables of frequencies, rates, smoothed
probabilities, their logarithms, centroids, and counts with priors above 0.5. In all but the first two, it also gave a patient's rare findings in a large class.

**Cause.** The floor needs to know which cells are empty, and it follows the other classes. One patient's frequency is far above it, and each kind of smoothing hid the empty cells anew.

**Fix.** Two rules that need no kind of table.

| Rule | Why it holds for any estimator |
|---|---|
| If the differences of a row or column form two clusters, each step moves to a near cell with probability 1/4 | One patient shifts each of their findings by about the same amount. A moved step is noised like a real one, and the line keeps its sum |
| The repeated minimum of a row or column is inactive | Measurements do not tie, whereas empty cells do under any smoothing that is common to the line |

Steps are not moved if the other lines are large in the same cells, which means large units. In a non-negative vector, windows of 64 stand for the lines, and the global values for the units. `areCountsWithPriors` now needs empty cells beside counts in both directions, so class means no longer pass.

**Tests.** `TestTablesDoNotShowTheFirstPatientOfAClass`, `TestTablesDoNotShowTheRareFindingsOfAPatient`, `TestFrequenciesDoNotShowThePatientOfAClass`,
`TestFlattenedTablesDoNotShowTheFirstPatientOfAClass` and
`TestClassMeansAreNotTakenForCountsWithPriors` failed before. `TestLargeUnitsAreNotSwapped` and `TestReportedNoiseIncludesSwaps` guard the new rule.

**Failed attempts.** Leaving steps of up to two typical differences to the floor left 6% errors with 40 classes. Only a table in which most lines have steps does so now.

**Cost.** Naive Bayes loses up to 0.8 more points with 5 classes. With 40 classes and 5 patients of each at a site, it loses 4 to 5 points where it lost 1.5 to 3.4.

**Open.** Each has an expected failure.

| Leak | Why | Test |
|---|---|---|
| Rare findings in a large class, if each cell has its own prior above 0.5 | The trained values have no ties, no lattice and no two clusters, so they are the same input as class means in unequal units | `TestLargePriorsByCellDoNotShowRareFindings` |
| A signed table that is flattened to a vector, or any flattened one in a first round from zeros | Without other lines or values, steps are the same input as several features with a large unit. A swap would move a platelet count's difference to the pH | `TestFlattenedCentroidsDoNotShowTheFirstPatientOfAClass` |
