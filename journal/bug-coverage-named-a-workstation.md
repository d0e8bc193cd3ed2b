# A metric's coverage named the workstation that reported NaN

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
The best model and the alert use the unrounded coverage. A hospital that averages the aggregates of many rounds can still estimate the missing weight.
