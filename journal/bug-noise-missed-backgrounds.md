# A centered linear model that starts at zero showed rare codes

**Found by** a model's fourth trial of the default noise.

**Symptom.** Two models showed one workstation's 8 rare codes.

**Cause.** A centered indicator without data has the gradient −mean × residual, which is tiny but not zero. That passed for a small unit and got tiny noise.

**Fix.** All such differences of one output share a sign, whereas those of small units are independent. A sign test on the smallest differences of each row and column,
less a fitted weight decay, finds this *background*, which is then inactive. A tiny difference of the other sign shows a small unit, and exempts 6 neighbors on each side.

NumPy trainers drove the real encoder with 4 workstations and 6 seeds. The figures count the 8 rare codes among the 8 largest changes, in the first and in later rounds.

| Model | Before | Now |
|---|---|---|
| Logistic regression, 900 of 1,000 codes absent | 6.8, 7.6 | 0.2, 0.0 |
| With weight decay | 6.5, 7.8 | 0.0, 0.1 |
| With standardized indicators | 7.3, 7.2 | 3.0, 1.2 |
| 200 of 1,000 absent | 6.2, 7.6 | 1.5, 2.1 |
| 20 of 40 absent, where chance gives 3.2 | 7.2, 7.6 | 3.2, 3.2 |
| Softmax regression with 40 classes | 8.0, 8.0 | 0.2, 0.1 |

**Tests.** `TestRegressionFromZerosDoesNotShowRareCodes`, `TestCenteredClassifierFromZerosDoesNotShowRareCodes`, `TestFloorSparesAdjacentRawFeaturesBesideABackground`.

**Failed attempts.** Requiring a third of the line missed the fourth and fifth model, and searching only narrow or zero tensors missed the last after round 1.
Without the exemption, six raw features beside centered indicators fell from 98% to 75%.

**Cost.** Those models' accuracies stay within 1 point. Encoding makes more passes. Fewer than 16 absent codes, or 1/16 of a line, are not found.
A *single* raw feature beside centered indicators now lowers 97% to between 72 and 82% (`TestFloorSparesASingleRawFeatureBesideABackground`, expected to fail).

**That conflict has no solution in the encoder.** It sees only the global and the trained values. With a global vector of zeros, a raw coefficient of −0.002 and an absent code's background of −0.002
are the same input, so they get the same noise. The first needs a deviation below 0.002, and the second one near the difference of a present code. Privacy wins.

The same holds for [a missing feature of a sparse regression](bug-noise-floor-gaps.md): it and an absent code are both 0 before and after training. Taking the unit from a neighbor with a small difference
restored 97% for 6 adjacent raw features, but 85% for shuffled or single ones, and any difference that is small by chance would lower its neighbors' floor. It was dropped.

Sixteen or more small coefficients of one sign are the same input too (`TestFloorSparesManySmallPositiveCoefficients`, expected to fail). Two later attempts used the global value, which differs from round 2 on.
Both bought accuracy with privacy, and were dropped. Errors are those of [the comparison](noise-by-model-kind.md), for rare codes that appear in round 60:

| Attempt | Accuracy | Errors |
|---|---|---|
| No background where the difference exceeds 1/16 of the value | A single raw feature loses 0.7 points for 2.7 | 65% for 90%, and 68% for 100% without a raw feature |
| A floor of at most twice the value | A missing feature loses 2.1 points for 9 | 55% for 98% with weight decay, because the values of absent codes decay |
