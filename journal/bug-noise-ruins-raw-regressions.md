# The default noise ruins linear models on raw features

Partly open. Standardized features avoid both cases.

## Uncentered features

**Found by** a model's trial of scikit-learn on real processes.

**Symptom.** A logistic regression on the unscaled breast cancer data reaches 66% for 94%, as in 275925f.

**Cause.** A site's differences cancel against its intercept and against correlated features. Independent noise does not, and shifts each logit by its size times the feature's mean.
Local optima always differ, so the noise never shrinks. The encoder does not know the means.

**Failed attempts.** A NumPy model of the noise's own term gave these accuracies in rounds 11 to 40, with 5 seeds:

| Noise | Breast cancer | 8 raw values | Why it was dropped |
|---|---|---|---|
| None | 94.2 | 83.0 | |
| Independent, ratio 0.5 | 75.6 | 77.2 | |
| The intercept cancels an estimate of the shift | 75.6 | 80.0 | One update gives one equation for all means |
| One factor for the whole update | 94.3 | 83.0 | It keeps every ratio and sign of an update |
| That factor with a quarter of the variance independent | 84.5 | 81.1 | Neither accurate nor as private |
| Independent, ratio 0.1 | 92.2 | 82.7 | Values are readable within 10% |

**Test.** `TestRegressionOnUncenteredFeaturesKeepsItsAccuracy`, expected to fail.

## Unscaled features from a random start

**Found by** a model's search for false matches of [the rule for adaptive decay](bug-noise-missed-adaptive-decay.md), which causes it.

**Symptom.** A regression with 100 or more coefficients that each site fits to convergence loses up to 42 points. From zeros it loses at most 0.2, and an MLP on such features 0.3.
On real processes, the coefficients or signed centroids of 10 classes with 20 or 200 such features lose 47 to 70 points, for at most 0.3 without that rule.

**Cause.** Small coefficients fall from their random start as decayed weights do. They get the floor, and fall from that again in each round.

**Failed attempts within one update.** Requiring that weights of similar size fall alike restored the accuracy. But an optimizer that keeps its state gives each weight its own phase, and a regression
under Adam then showed all rare codes. Exempting falls to more than 1/8 still showed them with 60 steps in a round, and 1/32 lost up to 31 points.

**Fix.** Two updates tell the cases apart: a penalty is an odd function of the global value, whereas data returns a weight to the same value from any start. `model.History` keeps the previous update of a tensor that has matched the rule.
The rule is off while the fallen weights keep their signs, and a weight that repeats its value gets no floor.

Real processes with 4 workstations trained on 60 features in units of 1, 30 and 300, with 300 patients per site and 3 seeds. These are accuracies in rounds 9 to 16.
Parentheses hold the errors in finding 8 rare codes among 120, where 0 is a full leak.

| NumPy trainer | No noise | Without the rule | Before | Now |
|---|---|---|---|---|
| Newton, 2 classes | 85 | 84 | 74 | 84 |
| Newton, 8 classes | 63 | 56 | 14 | 56 |
| The same on a random 90% of the patients | 62 | 54 | 13 | 54 |
| Adam with weight decay, 60 full batches, 8 classes | 62 | 57 | 14 | 57 |
| With codes: Newton, 2 classes | 85 | 84 (0) | 53 (97) | 84 (100) |
| The same on a random 90% of the patients | 85 | 84 (0) | 52 (97) | 51 (97) |
| With codes: Adam with weight decay, 60 small batches, 2 classes | 80 | 79 (3) | 63 (100) | 63 (99) |
| The same on standardized features | 85 | 85 (1) | 85 (100) | 85 (99) |

PyTorch's SGD, momentum and Adam with 12 steps, and its L-BFGS with up to 150, did not show the bug in linear models, nor the first three in an MLP. They lose at most 5 points, and hide the codes as before.
The loss with 8 classes remains on standardized features, because the noise follows the differences between sites.

**Decision on each rule.** All four stay, but [small tensors are exempt](bug-noise-ruins-continued-training.md) from the first two. The measurements in this file precede that exemption. Each was turned off alone:

| Rule | Accuracy without it | Errors without it |
|---|---|---|
| Adaptive decay | As above | 0 to 29 for 98 to 100 under PyTorch's Adam with weight decay, also in an MLP |
| Static lines | No gain | 33 for 98 after BatchNorm |
| The floor of a matrix follows its weights | No gain | 84 there, and the test with few absent codes fails |
| Weights bound an unknown unit | No gain | 80 there, and that test fails |

The leak needs only a common optimizer setting and cannot be taken back. The remaining damage needs unscaled features, shows in any evaluation, and ends when they are standardized.

**Failed attempts with two updates.** Ignoring the weights that Newton's method takes almost to zero showed all rare codes with 8 classes.
A margin of 6 signs, instead of 3 standard deviations, lowered the errors with 32 codes from 86 to 80 in 800 seeds. They are now 85.

**Tests.** `TestRegressionOnUnscaledFeaturesKeepsItsAccuracyFromARandomStart` and, with real agents, `test_small_coefficients_converge_from_a_random_start` failed before. `history_test.go` has the others.

**Cost.** Up to 3 MiB of an unmasked update stay in the workstation's memory until its next update. `model check` overstates the noise of such a tensor.

**Open,** each with an expected failure in `history_test.go`:

- Beside decayed codes, a small coefficient that varies between rounds still gets the floor, also from a start at zero.
- Coefficients that vary by 40% of their deviation change their signs too often. 30% works.
- A client that restarts in every round has no history.
- Server momentum prolongs the first rounds' noise. With 0.5, 8 classes lost up to 38 points in rounds 9 to 24, and up to 20 without the four rules.
