# One element near zero clipped a whole tensor in every round

Found by a model's trial of the clients on 472dff7.

- **How it showed.** Each round applied 5 to 33% of a Gram matrix, and none was repeated.
- **Cause.** Under a limit above 512, an element's limit followed its global value, and the worst element set the factor of the tensor.
- **Fix.** The element limits are deleted. Tensors that need more precision request digits ([measured-error.md](measured-error.md)). All ten rounds now apply 100.0%.
- **Cost.** Digits, where the element limits had cost no bytes.
- **Test.** `model.TestTinyValueGetsItsWholeStep`, which failed before.
