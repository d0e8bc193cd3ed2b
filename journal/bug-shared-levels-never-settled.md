# Above 2,048 tensors, some levels never settled

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** Convolutions of a network with 2,400 tensors were up to 21% of their step off after 8 rounds.
- **Cause.** Tensors whose indexes differed by 2,048 shared the larger level.
- **Fix.** Each tensor has its own, and the error is below 0.05%. A first version stopped at 10,000, which a request of 32 KiB holds. Later tensors had no level, and after [a model's review](review-of-tests-changed-for-protocol-6.md) they shared the last.
  The limit is now 25,000, which no manifest reaches (`model.TestEachTensorOfTheLongestManifestHasItsOwnLevel`).
- **Cost.** Up to 3 bytes a tensor in each batch, and a workstation's request may have 76 KB. A retained model keeps levels only up to 2 KiB, so a rollback of a larger one may cost a repetition.
- **Test.** `model.TestEachOfManyTensorsHasItsOwnLevel`, which failed before.
