# Wrong model files that still pass

A model's reading of [trainer-views-signals-and-ties.md](trainer-views-signals-and-ties.md) listed three. None was changed, for these reasons, which were read in the code and not run.

| Case | Why |
|---|---|
| A renamed shard without its index | It is a valid safetensors file, with the same header as a whole model of fewer layers, so no check can tell. A trainer of the whole model sends tensors that the manifest lacks, which refuses its update before any credit |
| A transposed tie or a slice | Each copy is averaged by itself. The mean commutes with both operations, so each is right within the [measured bounds](measured-error.md). It costs bytes, not the answer |
| Training of a kept tensor under an old manifest | Such a manifest does not say whether the rule was chosen or followed from the dtype. Refusing the change would stop each upgraded consortium that keeps a local layer on purpose |
