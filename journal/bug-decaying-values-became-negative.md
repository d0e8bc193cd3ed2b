# Decaying values of a non-negative tensor became negative

Partly open. **Found by** a model's trial of shared RMSprop moments on real processes. No release has the bug.

**Symptom.** A second moment became -4·10⁻⁸, although no site sent a negative one. Its root was NaN, and training stopped.
With 1,000 decaying values, 11 and 13 of 30 models had a negative one. Now none has, as in release 275925f.

**Cause.** Since the fix for [small elements](bug-resolution-of-small-elements.md), `truncateNearZero` rounds a part of each fall at random, which leaves 8 standard deviations to zero.
For a value of about one integer unit, the rounding error is far from normal: one workstation that rounds down crosses zero.

**Fix.** A value below 32 units of the roster's mean is only rounded toward zero.

**Cost.** In a large roster, a falling value can stop at 32 units.

**Test.** `TestDecayingValuesStayNonNegative` failed before.

**Open.** If the other sites take a larger value to nearly zero in one round, a workstation of small weight can still round it below zero.
With sample counts of 4,000, 4,000, 4,000 and 30, up to 4 of 4,000 such values were negative, for 11 before. `TestFallingValuesStayNonNegativeWithUnequalWeights` expects the failure.
Rounding all of them toward zero would bring back the bug of small elements. A clamp in the validators was not tried, because they cannot tell whether a site sent a negative value.
