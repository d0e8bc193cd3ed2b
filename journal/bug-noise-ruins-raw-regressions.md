# The default noise ruins linear models on raw features

Open. Standardized features avoid both cases.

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

**Failed attempt.** Requiring that weights of similar size fall alike restored the accuracy. But an optimizer that keeps its state gives each weight its own phase, and a regression
under Adam then showed all rare codes. Exempting falls to more than 1/8 still showed them with 60 steps in a round, and 1/32 lost up to 31 points. Privacy wins.

**Test.** `TestRegressionOnUnscaledFeaturesKeepsItsAccuracyFromARandomStart`, expected to fail.
