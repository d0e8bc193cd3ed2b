# Decaying values of a non-negative tensor became negative

**Found by** a model's trial of shared RMSprop moments on real processes. No release has the bug.

**Symptom.** A second moment became -4·10⁻⁸, although no site sent a negative one. Its root was NaN, and training stopped.
With 1,000 decaying values, 11 and 13 of 30 models had a negative one. Now none has, as in release 275925f.

**Cause.** Since the fix for [small elements](bug-resolution-of-small-elements.md), `truncateNearZero` rounds a part of each fall at random, which leaves 8 standard deviations to zero.
For a value of about one integer unit, the rounding error is far from normal: one workstation that rounds down crosses zero.

**Fix.** A value below 32 units of the roster's mean is only rounded toward zero.

**Cost.** In a large roster, a falling value can stop at 32 units.

**Test.** `TestDecayingValuesStayNonNegative` failed before.

**Unequal weights.** If the other sites took a larger value to nearly zero in one round, a workstation of small weight could still round it below zero.
With sample counts of 4,000, 4,000, 4,000 and 30, up to 4 of 4,000 such values were negative. A workstation whose share of a value is below one unit cannot round both without a bias and without passing that share, so no rule of the workstations suffices.

| Option | Result |
|---|---|
| Round all falls toward zero | Brings back the bug of small elements |
| Each site leaves a reserve | The reserve of a site that drops out is missing |
| An integer for each tensor that counts the sites with a negative value | Publishes more than the sum, and misses the diagonal of a covariance |
| Validators stop a value at 0 if it crosses zero by less than the rounding error | Chosen |

The rule needs no knowledge of the tensor. If all sites' values are non-negative, the sum is at most min(N, 6√N) units below zero, except with probability e⁻⁷², so the value becomes 0. From 0 those sites send no negative integer.
A value that really changes its sign by so little loses that part of one step, and moves on from 0. That adds up to the same number of units to the printed error bound.
It also holds for non-positive values, and replaces the truncation of digits. A server optimizer may overshoot by design, so the rule does not apply to it.
`TestFallingValuesStayNonNegativeWithUnequalWeights` and `TestNoElementGetsASignThatAllSitesLack` check it.
