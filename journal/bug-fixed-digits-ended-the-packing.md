# Under a fixed limit, the digits of statistics ended the packing

Found by a model's reading of the changes of protocol 6.

- **How it showed.** With `update_bits=15` and a fixed `norm_limit`, as under `cohort`, a model with fewer than 192 parameters for each BatchNorm channel was no longer packed. Its uploads doubled at the upgrade from protocol 5.
- **Cause.** A fixed limit reserves 12 digits for each channel, and digits beyond a sixteenth of the parameters ended the packing. That rule is meant for a measured need.
- **Fix.** Under a fixed limit the weights stay packed, and the statistics get the bits for which the scale has room, as in a larger model. A variance that they do not resolve flags the round.
- **Test.** `model.TestStatisticsDoNotEndThePackingUnderAFixedLimit`, which failed before.
