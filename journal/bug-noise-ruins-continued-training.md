# The rule for adaptive decay ruined trainers that continue from the global model

Fixed in small tensors, open in larger ones.

**Found by** a model's trial of classical models on real processes, after [the repair with a history](bug-noise-ruins-raw-regressions.md).

**Symptom.** Dense models on features in units of 0.1 to 100 fell to chance from a nonzero start. These are scores in rounds 13 to 20, with 2 seeds:

| Model | Plain averaging | 275925f | Before | Now |
|---|---|---|---|---|
| k-means, 6 × 60 | 100, 100 | 18, 18 | 18, 18 | 100, 100 |
| Softmax SGD, 6 × 60 | 88, 83 | 28, 22 | 22, 23 | 88, 83 |
| Cox regression, 200 features | 86, 81 | 85, 82 | 54, 50 | 86, 81 |

**Cause.** Small parameters that fall in the first update match [the rule](bug-noise-missed-adaptive-decay.md) and get the floor of the large ones. Later updates mostly remove that noise.
This is an odd function of the global value, as a penalty is, so the history never turns the rule off.

**Fix.** The rules for adaptive decay and static lines skip a tensor with at most 256 elements, or with at most 1,024 and no dimension above 128.
The history stays for larger tensors: without it, a classifier of 10 × 120 loses 72 points.

**Failed attempt.** Exempting dimensions up to 256 showed the rare codes in a layer of 4 × 150 under PyTorch's Adam with weight decay. It gave 0 to 2 errors of 8, for 2 to 8 in 275925f.

**Tests.** `TestSmallDenseModelInRawUnitsConvergesFromTheGlobalModel` failed before. Tests of the two rules whose tensors are now exempt also run on a larger one.

**Cost.** An exempt tensor [showed rare codes again](bug-small-tensors-show-rare-codes.md), which stricter evidence has since mostly fixed.

**Open.** Larger dense models in raw units still diverge (`TestLargeDenseModelInRawUnitsConvergesFromTheGlobalModel`, expected to fail).
Requiring that evidence in every tensor fixed the first shape of that test, and two of the open cases with a history. But it showed rare codes under Adam with L1 (2 errors of 8) and in centered XᵀX (1 of 8), so it was dropped.
