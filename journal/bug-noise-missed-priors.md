# Unequal priors showed the findings of a class's only patient

**Found by** a model's trial of the default noise.

**Symptom.** If trainers added a prior that differs by finding to their counts, a threshold on one model gave nearly all 256 findings of that patient.

**Cause.** Only zero or a repeated minimum counted as an empty cell. Each prior passed for a small unit and got tiny noise.

**Fix.** Counts lie on a lattice. A cell is empty if it is below 1 and the other values are slightly above integers, or if it lies below a gap of a factor 16 above which the values
are multiples of one quantum. The second case needs larger values in the rows and the columns of such cells, so that no unit explains them. The differences are searched too, for summed counts.
With NumPy trainers and the real encoder, the best threshold's errors rose from at most 7% of the patient's positive findings to at least 74%, in seven variants of the table.

**Tests.** `TestUnequalPriorsDoNotShowThePatientOfAClass`, `TestSmallUnitIsNotTakenForAPrior`.

**Failed attempt.** Without the condition on rows and columns, a vector of raw means passed for scaled counts, and its pH was off by 180 standard deviations.

**Cost.** These tables now have the bias of the floor. Naive Bayes lost 0 to 2 points, and 4 on summed counts.

**Later.** Larger priors and frequencies per class [have their own entry](bug-noise-missed-steps.md).

**Empty cells cannot be both hidden and unbiased.** Let X ≥ 0 be a model's value of a cell that is empty everywhere. By Markov's inequality, E[X] ≥ t·P(X ≥ t). If a share p of the empty cells is to reach the
value t of one patient, each thus gains at least p·t. Without a bias, X is exactly 0, which was [the leak of 275925f](bug-noise-left-zeros-exact.md). Negative counts would make logarithms NaN.
Privacy wins, and `TestEmptyCellsOfCountsHaveNoBias` stays an expected failure.
