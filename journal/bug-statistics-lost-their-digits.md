# BatchNorm's variances were 22 times too large

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** With `update_bits=15`, or with 288 workstations, small variances were many times too large, without a flag.
- **Cause.** The digits of the smallest tensors have one budget, and none got any if they did not all fit.
- **Fix.** A variance requests its own digits, with their own budget, and has 8 under a fixed limit ([measured-error.md](measured-error.md)). The variances now equal the mean.
- **Cost.** About 11 integers for each variance of a small packed network.
- **Test.** `model.TestSmallVarianceIsResolvedBesideAHugeOne` and `model.TestRoundIsFlaggedIfItLosesASmallValue`. The former failed at 5,200 workstations once the element limits were gone, until it had requested digits.
