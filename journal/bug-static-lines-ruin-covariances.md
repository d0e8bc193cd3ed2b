# The rule for static lines ruined singular covariances

**Found by** a model's trial of classical models on real processes.

**Symptom.** Discriminant analysis and normal equations on 60 features in units of 0.1 to 100 reached 33 to 44% for 82 to 88%, if they had a one-hot group or one site lacked a feature. 275925f reached 17 to 20%.

**Cause.** A singular matrix is not whitened. While it grows from the identity under clipping, its relative change is far above 1, so the lines of small features passed for [static](bug-noise-missed-adaptive-decay.md).
They got the floor, fell from it, and then matched the rule for adaptive decay in every round.

**Fix.** A symmetric matrix is no layer after a normalization, so it has no static lines. The three cases now average 78 to 85% in two runs of 8 seeds, for 78 to 87% before either rule existed and 87 to 88% without noise. Single seeds still lose up to 28 points.

**Failed attempt.** Also exempting symmetric matrices from the rule for adaptive decay gained nothing, and showed rare centered codes.

**Test.** `TestSingularCovarianceInRawUnitsConvergesFromTheIdentity` failed before.

**Cost.** None was measured.
