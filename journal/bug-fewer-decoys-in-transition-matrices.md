# The floor of topic models took decoys from transition matrices

**Found by** a model's trial of [that fix](bug-floor-vanished-in-topic-models.md) on real processes. No release has the bug.

**Symptom.** Four sites sent a sparse transition matrix with a dominant diagonal and 40 absent states. From round 13 on, one site had 8 of those.
These are the mean errors of the best threshold on that round's change in 32 trials, where 0 is a full leak and 8 a guess:

| Update | Before that fix | With it | Now |
|---|---|---|---|
| The site's frequencies | 4.7 | 3.1 | 4.7 |
| Their mean with the global matrix | 4.9 | 4.2 | 4.8 |

**Cause.** The off-diagonal probabilities counted as vanishing, which raised the typical difference. The floor was already at its limit, and the probability of a decoy follows the squared ratio of the two.

**Fix.** In `setFloor`, the exclusion only raises the floors. Decoys and swaps follow all active cells again.

**Cost.** None measured. Topic models still hide their rare codes, with 8 errors in each of 18 trials.

**Test.** `TestTransitionMatrixDoesNotShowRareStates` had 2.9 errors before, and has 6.7.

**Limit.** As before that fix, such states partly show in one round, and more in the model of round 20. So do rare codes in a non-negative regression with multiplicative updates.
