# With 21 studies, half of a BF16 model's weights never moved

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** After 12 steps of a quarter spacing, 51% had not moved, and others by up to 12 spacings.
- **Cause.** The rounding threshold advanced by the golden ratio times the ledger's round, which a Fibonacci stride leaves nearly constant.
- **Fix.** It follows the study's applied rounds. All weights now move 2 to 4 spacings.
- **Cost.** One field in each step of an opening.
- **Test.** `model.TestSmall16BitStepsAddUpInEvery21stRound`, which failed before.
