# Packing under a fixed limit took variances to 0

Found by a model's trial of 8dd21da1.

- **Background.** A fixed `norm_limit` reserves 12 digits for each BatchNorm channel, and digits beyond a sixteenth of the parameters end the packing. That doubles the uploads of such a model at the upgrade from protocol 5, so 8dd21da1 kept it packed.
- **How it showed.** With `norm_limit=4`, `update_bits=15` and BatchNorm on 4,000 raw features, each round was inexact, and 2 to 9 variances were off by over half, such as 0 for 1.9·10⁻⁴. A ShuffleNet's biases were 11 to 14% off, for 0.007% before.
- **Cause.** The scale of a packed round is about 200 times smaller, and has no room for those digits.
- **Fix.** That commit is undone, because the right model ranks above the upload's size.
- **Cost.** A model with fewer than 192 parameters for each channel is not packed under a fixed limit, as under `cohort`.
- **Test.** `model.TestManyStatisticsEndThePackingUnderAFixedLimit`, which failed before.
