# A metric's coverage named the workstation that reported NaN (partly fixed)

Found by a model's trial of rounds on real processes.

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
