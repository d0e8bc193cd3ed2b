# The floor of the noise used the unit of other elements

**Found by** a model's [comparison of model kinds](noise-by-model-kind.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With deaths and patients at risk in one table, 40 deaths became 192, and a survival of 54% became 12% | The bias of the floor was bounded and removed for the whole table, whose sum is that of the patients at risk | A long line with 8 active elements keeps its own sum, and its own bound if that is under half of the table's | `TestDeathsBesidePatientsAtRiskKeepTheirSum` |
| A regression with 20 raw features and 50 common codes showed all rare codes | The floor followed the lower quartile of the differences, which was a coefficient per raw unit | In a signed vector in unequal units that is no raw statistic, it follows the upper quartile | `TestRawCoefficientsDoNotLowerTheFloorOfRareCodes` |
| One frequency became −10⁻⁶ with a single workstation | Rounding toward zero depended on the trained value, which noise can cancel | It depends on the noisy value | `TestReportedNoiseIncludesSwaps` |
| Rare findings in a table of frequencies had 22% errors, where the test requires 25% | The bound summed differences that were rounded down to powers of two | It uses their exact sum, which gives 32% | `TestTablesDoNotShowTheRareFindingsOfAPatient` |

**Open.** Deaths and patients at risk in one *vector* still give a survival of 4% for 54% (`TestDeathsInOneVectorWithPatientsAtRiskKeepTheirSum`, expected to fail). A vector has no lines,
and a stretch of sparse counts in it is the same input as rare codes, which need the floor. Keeping the sum of each window of 64 elements lowered the test's 770 deaths only to 69, for a true 40. It also scales a window without data to exact zeros, so it was dropped.
