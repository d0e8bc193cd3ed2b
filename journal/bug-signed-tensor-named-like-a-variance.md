# A signed tensor named `*running_var` lost its negative values

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** All negative elements of SCAFFOLD's control variate became 1.4·10⁻⁴⁵, without a flag.
- **Cause.** The name alone made validators keep it positive.
- **Fix.** A workstation reports negative values in a variance. With f+1 such hospitals, the round is repeated without the rule. With fewer, or with a fixed limit, the round is inexact.
  Refusing the update would have forced a renaming. Deleting the rule would let one faulty workstation make a real variance negative.
- **Cost.** One repetition.
- **Test.** `model.TestRoundIsFlaggedIfItLosesASmallValue`, which uses the new formats and so did not run before; the trial's script failed.
