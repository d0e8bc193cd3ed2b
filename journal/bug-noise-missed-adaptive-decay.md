# Weight decay in Adam showed one workstation's rare codes

**Found by** a model's trial of PyTorch networks on real processes.

**Symptom.** With `Adam(weight_decay=1e-4)`, two successive models gave one site's 8 rare codes among 200 without an error, in an MLP and in a transformer.
So did a layer after BatchNorm under SGD. Trying related cases, a model found the same with RMSprop, Adagrad, and without any decay if only a sixth of the codes is absent.

**Cause.** The weights of absent codes got no floor, or a small one.

| Case | Why | Fix |
|---|---|---|
| Adaptive optimizer | It normalizes the penalty's gradient, so the weights share no factor or amount. They oscillate near zero and pass for a small unit | Two tests on a sample find such a tensor: many weights fall far, or opposite weights change oppositely. Only weights that grow are then active |
| BatchNorm before the layer | An absent code's input is a small bias, so its differences are tiny with both signs | A line whose relative change is far below its tensor's is inactive. In a matrix of weights, the quartile no longer caps the floor below their scale |
| Few absent codes | They passed for missing features of an unknown unit | The size of their weights bounds that unit |

NumPy trainers drove the real encoder with 4 workstations and 5 seeds. Errors are those of [the comparison](noise-by-model-kind.md), where 0 is a full leak.

| Trainer | MLP before | MLP now | Regression before | Regression now |
|---|---|---|---|---|
| Adam with weight decay | 0 | 100 | 8 | 95 |
| The same, keeping its state between rounds | 2 | 98 | 2 | 100 |
| The same with FedProx, μ = 0.001 | 45 | 100 | 52 | 98 |
| Adam with L1 | 25 | 100 | 50 | 100 |
| RMSprop with weight decay | 0 | 100 | 0 | 100 |
| Adagrad with weight decay | 0 | 98 | 0 | 98 |
| SGD with momentum and weight decay, L1 or FedProx | 98 to 100 | 95 to 100 | 98 to 100 | 98 to 100 |
| Adam without decay, 40 of 240 codes absent | 2 | 85 | 32 | 78 |
| The same with weight decay | 0 | 100 | 5 | 22 |

With PyTorch on real processes, the MLP and the transformer now give 7 or 8 errors of 8 in every round. The layer after BatchNorm gives 1, 3, 4 and 8 in four seeds, so a patient whose gradient exceeds that of common codes is only partly hidden.

**Tests.** `TestAdaptiveOptimizersWithPenaltiesDoNotShowRareCodes`, `TestLayerAfterANormalizationDoesNotShowRareCodes` and `TestLayerWithFewAbsentCodesDoesNotShowRareCodes` failed before.
`TestUnchangedWeightsGetNoiseIfAllOthersFall` and `TestColumnsInASmallUnitAreNotStatic` guard the new rules.
`test_pytorch_network_learns_to_detect_lesions` failed until its NumPy reference had the rules of the last two cases too. Its limits are unchanged.
Its check of the noise's norm assumes independent elements, but up to 530,000 now share the decoy factors of their lines, which failed one run in three. That check now takes 32,768 of them per tensor.

**Failed attempts.** Counting every fall, or a gap in the magnitudes around zero, took raw means for decayed weights.

**Cost.** These models stay within 1 point of plain averaging. A regression on unscaled features [can be ruined](bug-noise-ruins-raw-regressions.md).

**Open.** Small tensors and vectors with few absent codes [have their own entry](bug-small-tensors-show-rare-codes.md).
If Adam keeps its state and takes only 4 steps in a round, the weights fall too slowly, and models five rounds apart show the codes.
