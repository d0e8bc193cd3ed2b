# With `update_bits=15`, a small VQ-VAE repeated nearly every round

Found by a model's trial of the measured error on five further kinds of model.

- **How it showed.** Each applied round from the third on followed a repetition. The models were right.
- **Cause.** The digits of the codebook's counts ended the packing. At the larger scale the default digits sufficed, so the request fell, packing returned, and the digits were missing again.
- **Fix.** While digits keep a round from being packed, no workstation requests fewer.
- **Cost.** Such a study stays unpacked until its model is replaced.
- **Test.** `accuracy.TestDigitsThatEndThePackingCauseNoFurtherRepetition`, which failed before.
