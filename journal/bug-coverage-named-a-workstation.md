# A metric's coverage named the workstation that reported NaN (partly fixed)

Found by a model's trial of rounds on real processes. [bug-metric-error-was-too-small.md](bug-metric-error-was-too-small.md) fixes the averaging and the stated error.

**How it showed.** With 8 workstations, the logged `coverage` gave the sample count of the one without a report within 4 samples. An undefined
AUROC means that its validation set has one class.

**Cause.** The coverage tally was an exact sum of public weights, in the log and in the aggregate.

**Fix.** Each report's weight is multiplied by a fresh uniform factor within 1 ± (1 − w)/4, where w is its share of the roster. The score gets the same
factor, so the mean stays a weighted mean. Noise on the coverage alone would have added to the mean's error. Readers of the permanent log could
average that noise away, so the log rounds the coverage up in steps of twice the largest share, and computes `noise` from the rounded value.
After dropouts, that factor could publish a lone report, so the coverage must also exceed the most that the largest workstation can draw
(`round.TestNoiseOnTheWeightDoesNotPublishALoneReport`). Protocol 3 and `noise_ratio=0` keep the exact coverage.

**Tests.** In `model.TestAggregateDoesNotNameTheWorkstationWithoutAReport`, the best guess among 8 was right in 200 of 200 rounds, and now is in 50.
`round.TestLoggedEvaluationIsTheSameWhicheverWorkstationOmitsItsReport` covers the log.

**Cost.** A small consortium's log shows the coverage 1 despite a missing report, and then understates the noise, by a third for 3 reports of 4.
The best model and the alert use the unrounded coverage.

**Open.** A hospital that averages the raw aggregates of 50 rounds names a workstation that never reports in 23 of 24 trials
(`model.TestAveragedAggregatesDoNotNameTheWorkstationWithoutAReport`, expected to fail). A weighted mean of the reports needs an estimate of their weight, and that estimate is the leak.

| Change | Result |
|---|---|
| Four times the noise, near the most that keeps a weight positive | Measured. One round gives 32 of 200, where a blind guess gives 25, but 200 rounds still give 51 of 80 |
| One fixed factor for each workstation | On paper. A round from which a workstation is absent shows whether it had reported |
| A count of the reports instead of their weight | On paper. It has the same leak, biases the weighted mean, and can publish a mean that one heavy report dominates |
| Publish a metric only if all have reported | On paper. It ends the averaging, but one site then silences the metric, and the next paragraph still applies |
| Send the last published mean in place of a report | On paper. Nobody could see a missing report, but a model whose loss is NaN everywhere would keep its last score for good |
| A fixed random fifth of the workstations never report | On paper. It makes a missing report deniable, but drops those sites from every mean, and leaves a small consortium below the coverage |

Averaging is not the only way. The exact tally is valid only if all credited workstations have reported, so the first round that the silent one misses names it
(`model.TestAbsenceDoesNotNameTheWorkstationWithoutAReport`, expected to fail). So does any rule that tells whether all have reported, and a rule that does not cannot
tell a mean from a substitute. No rule was therefore changed.

**The stated error.** `noise` covers the rounding, but not the random weights. With one missing report and scores from 0.7 to 0.9, it held the reporters' exact mean in 8%, 11% and 45% of
400 rounds with 4, 8 and 60 workstations, and in all of them with every report. With 4, the error's deviation was 0.30% of the range, for a stated 0.011%
(`model.TestStatedErrorCoversTheMeanWithoutAReport`, expected to fail). A bound without the scores' spread would be about 2.5% by calculation, and would tell each reader of the log which rounds lack a report.
