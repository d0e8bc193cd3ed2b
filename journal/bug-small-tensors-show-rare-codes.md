# Small tensors showed rare codes under adaptive weight decay

Partly open. **Found by** a model's trial of [the exemption of small tensors](bug-noise-ruins-continued-training.md) on real processes.

**Symptom.** Two successive models gave one site's 8 rare codes. These are the errors of the best threshold with PyTorch on real processes and 4 seeds, where 0 is a full leak and 8 none:

| Tensor | Optimizer with weight decay | 275925f | Before | Now |
|---|---|---|---|---|
| 8 × 120, 82 absent codes | Adam, RMSprop or Adagrad | 3 to 7 | 0 | 7 to 8 |
| The same | Adam that keeps its state | 1 to 3 | 0 | 4 to 6 |
| The same | RMSprop or Adagrad that keeps its state | 0 to 1 | 0 to 2 | 0 to 6 |
| 8 × 100, 8 absent codes | Adam | 3 to 7 | 0 to 1 | 2 to 6 |
| 1 × 120, 82 absent codes | Adam, RMSprop or Adagrad | 0 to 4 | 0 to 2 | 6 to 8 |

The column *Before* is from the real encoder without a network.

**Cause.** Small tensors skipped [the rule for adaptive decay](bug-noise-missed-adaptive-decay.md), because its evidence also matches dense parameters in raw units.

**Fix.** Stricter evidence enables that rule in a tensor of up to 1,024 elements. A new optimizer applies one odd, nonlinear function to every weight without data, so those lie exactly on a *penalty curve*.
Parameters that depend on data do not. Once a small tensor has shown a curve, the weaker evidence counts too until the agent restarts, because an optimizer that keeps its state shows the curve only once.

That alone cost a linear model on unscaled features 10 points beside absent codes. So a weight that lies clearly off the curve gets no floor in 64 updates, or until it returns to the curve.
That model is now within 3 points of its former accuracy, and one with 300 absent codes gains 4 to 8.

**Tests.** `TestSmallTensorDoesNotShowRareCodesUnderAdam`, `TestSmallLayerDoesNotShowRareCodesUnderOtherAdaptiveOptimizers` and `TestRegressionWithFewAbsentCodesDoesNotShowRareCodesUnderAdam` failed before.
`TestOnlyAdaptiveDecayGivesAPenaltyCurve` and `TestSmallModelInRawUnitsConvergesBesideDecayedCodes` guard the accuracy.

**Cost.** The exemption needs a dense curve. On unscaled features, a small softmax model with only 16 absent codes now loses 7 points, and a regression whose Adam keeps its state 7 to 12.
The last test expects the second failure. Networks, also with BatchNorm on raw values, stay within 2 points.
In a later trial, a quantile regression of 3 × 28 with 16 absent codes and units from 1 to 3,000 lost up to 18 points. Seven runs reached 58 to 75%, for 76 to 85% before the fix and 62 to 73% in 275925f.

**Open,** each with an expected failure:

| Leak | Why, or the attempt | Test |
|---|---|---|
| RMSprop or Adagrad that keeps its state, also in large tensors, and such an Adam with a low learning rate in a regression | Each weight follows its own function and falls slowly, as a converging coefficient does. The history above did not suffice | `TestAdagradThatKeepsItsStateDoesNotShowRareCodes` |
| A regression with about 8 absent codes, or with two dozen in some rounds | Too few points are adjacent for a curve | `TestRegressionWithFewAbsentCodesDoesNotShowRareCodesUnderRMSpropOrAdagrad` |
| A small layer after BatchNorm under SGD gives 6.4 errors in the mean of 12 seeds, and 7.6 in 275925f | The rule for static lines gave 7.8, but cost raw centroids up to 2.6 points | `TestSmallLayerAfterANormalizationDoesNotShowRareCodes` |

The first leak is no worse than in 275925f. These are the mean errors of 8 seeds on real processes, with an optimizer that keeps its state:

| Tensor | RMSprop in 275925f | RMSprop now | Adagrad in 275925f | Adagrad now |
|---|---|---|---|---|
| 1 × 120 | 3.0 | 3.9 | 0 | 0 |
| 8 × 120 | 1.0 | 2.6 | 0 | 3.6 |
| 32 × 238 | 1.1 | 1.4 | 0.1 | 3.6 |

Tensors of 16 bits are too coarse for a curve, by the bound on rounding errors (`TestSmallTensorOf16BitsDoesNotShowRareCodesUnderAdam`, expected to fail).
