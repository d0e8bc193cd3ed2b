# Above 2,048 tensors, some levels never settled

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** Convolutions of a network with 2,400 tensors were up to 21% of their step off after 8 rounds.
- **Cause.** Tensors whose indexes differed by 2,048 shared the larger level.
- **Fix.** Each of the first 10,000 tensors has its own, which is what a request of 32 KiB holds. Later ones share the last, and flag the round if that is too coarse. At first they had none, and [a model's review](review-of-tests-changed-for-protocol-6.md) showed that a large step was then clipped for good (`model.TestTensorsBeyondTheLevelCountShareTheLastLevel`). The error is now below 0.05%.
- **Cost.** Up to 30 KB in each batch. A retained model keeps levels only up to 2 KiB, so a rollback of a larger one may cost a repetition.
- **Test.** `model.TestEachOfManyTensorsHasItsOwnLevel`, which failed before.
