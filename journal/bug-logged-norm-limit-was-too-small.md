# The log stated a `norm_limit` of 2.03 in a round that moved the model by 6.01

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** A small frozen tensor thawed beside a large one.
- **Cause.** `GetMaxNormLimit` skipped tensors without a level, which can have the largest level times their own larger factor.
- **Fix.** It counts them so. That round now states 11.2.
- **Cost.** The figure can exceed every actual limit, because execution cannot read a frozen tensor's values.
- **Test.** `model.TestMaxNormLimitCoversATensorWithoutALevel`, which failed before.
