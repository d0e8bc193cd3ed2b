# A small element had no resolution beside a huge one

Found by a model, in the controls without noise for [unequal scales](bug-noise-ignored-element-scales.md).

**How it showed.** Beside the variance of platelets per microliter, 9·10⁹, that of pH stayed at its initial 1 in place of 0.005.
BatchNorm on scikit-learn's raw breast cancer data lost 1.5 points without any noise, and now loses 0.1.

**Cause.** All elements of a tensor had one integer unit, about 2⁻²⁶ of its limit. A fall near zero was also rounded toward
zero, so in a large roster, where each workstation's part of it is below one unit, it never happened.

**Fix.** Under an adaptive limit above 512, a small element has a limit in proportion to its global value. Limits only become smaller,
so a faulty workstation gains nothing. The part of a fall that cannot make the mean negative is rounded at random.
The first attempt had a fixed ratio of limit to value, which clipped a tensor of zeros for more rounds than before.

**Test.** `model.TestSmallVarianceIsResolvedBesideAHugeOne` and `TestServerOptimizerUsesTheLimitOfEachElement`.

**Cost.** An element that grows by over 2¹⁴ times and by over 512, beside large ones, clips its tensor for a round or two each time. So with `noise_ratio=0`,
which is meant to give plain means, all elements keep the tensor's limit and resolution, [except in statistics](bug-resolution-without-noise-or-own-level.md). Validators apply
aggregates differently in protocol 4. No block's execution computes a model, and [no validator applies a round of protocol 3](protocol-4.md), so the old rule is gone.
