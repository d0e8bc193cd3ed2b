# The first round turned shared Adam moments into 0

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** 81% of `exp_avg_sq` became 0, and the loss was about 1,000 instead of 2.2, without a flag.
- **Cause.** A tensor of zeros got the level of the norm 1, and only a level that was too small repeated a round.
- **Fix.** The workstation measures that it has lost values, and the round is repeated with the reported levels and digits ([measured-error.md](measured-error.md)). The loss is now that of plain averaging, 2.223.
  With `update_bits=15` the digits had no budget at first, and the flagged model became NaN, so many digits now turn packing off.
- **Cost.** One repetition. With both moments, an update had 3.9 integers for each parameter at 4 and at 240 workstations.
  First moments have both signs and get no digits. m/√v of the worst of 36,864 elements was 0.07 off at 240 workstations, and 0.6 at 4.
- **Test.** `agent.TestRoundWithTooCoarseUnitsIsRepeatedAndRight/many_decades`, which failed before.
