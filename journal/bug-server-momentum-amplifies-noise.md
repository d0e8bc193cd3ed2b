# The default server momentum amplified the noise

**Found by** a model's trial of the default noise on real processes. 275925f has it too.

**Symptom.** Under `fedavgm`, 4 sites each sent their own fit of a 10 × 120 classifier, which lost 20 to 77 points.

**Cause.** If each site returns its optimum, the model's error follows e′ = β(e − e₋₁) + n. That multiplies the variance of the noise n by G = (1+β)/((1−β)(1+2β)), which is 6.8 for β = 0.9.
Each update contains e, so the default noise has the variance q(e² + s²)/2, where s is a site's distance from the mean and q the sum of the squared shares of the weight.
The loop gain Gq/2 is 0.85 with 4 equal workstations, which gives 39 times the variance of `fedavg`. With 3 it exceeds 1. On unscaled features, the overshoot also
[passes for adaptive decay](bug-noise-ruins-raw-regressions.md).

**Fix.** The default is 0.5, for which G is 1.5 and the loop gain at most 0.75 in any roster. Selecting `fedavgm` in a genesis file or under protocol 4 stores that value,
and selecting another optimizer removes it. Settings without a value still mean 0.9, so stored consortia replay and continue unchanged.

NumPy trainers drove the real encoder and optimizer. These are the points lost in rounds 51 to 60, with 2 seeds:

| Features | `fedavg` | β = 0.9 | The same without noise | β = 0.9, η = 0.1 | β = 0.5 |
|---|---|---|---|---|---|
| Standardized | 1, 1 | 20, 23 | 0.5, 0.4 | 0.6, 0.5 | 2, 2 |
| Standardized, fits vary by 40% | 2, 2 | 39, 41 | 5, 6 | 0.3, 0.8 | 3, 4 |
| Unscaled | 2, 2 | 76, 77 | 0.5, 0.5 | 1, 69 | 3, 2 |
| Unscaled, random start | 1, 1 | 76, 79 | 23, 25 | 48, 61 | 2, 2 |

**Failed attempt.** A learning rate η of 1 − β lowers the gain too, but keeps the slow oscillation, as the table shows.

**Tests.** `model.TestFedAvgMKeepsTheAccuracyWithItsDefaultMomentum` lost 19 and 79 points before. The earlier test lost only 2.9, because it evaluates the mean before the momentum is added.
`governance.TestChangeOfOptimizerSelectsItsDefaultMomentum` covers both protocols.

**Cost.** By default, `fedavgm` accelerates a steady direction by 2 instead of 10. A momentum no longer carries over to another optimizer.

**Open.** A stored or explicit 0.9 still amplifies the noise (`TestStandardizedClassifierKeepsItsAccuracyWithServerMomentum`, expected to fail). Noise that ignored part of an update would not cover that part.
With 0.5, the last row loses 17 points in rounds 11 to 20. If its fits also vary by 40%, it is still at chance in round 60, where `fedavg` has recovered.
