# Wrong model files that still pass

A model's reading of [trainer-views-signals-and-ties.md](trainer-views-signals-and-ties.md) listed three. None was changed. The first two were run with four real agents.

| Case | Why it stays |
|---|---|
| A renamed shard without its index | A shard holds only tensors and `format`, so its bytes are also those of a whole model of fewer layers, and no check of the file can refuse one and accept the other. It gives no wrong answer: PyTorch names the missing keys when a trainer of the whole model loads it, and that trainer's update is refused with `tensor "1.weight" is not in the model's manifest`, before any credit |
| A transposed tie or a slice | Each copy is averaged by itself, and the mean commutes with both operations. In five rounds each copy was within the [bounds](measured-error.md). They differed by 10⁻⁵ after the first and then by under 10⁻⁶, without a drift, because each trainer sends equal copies. It costs bytes, not the answer |
| Training of a kept tensor under an old manifest | A manifest of format 4 with a default rule `kept` is the same value as one of format 5 in which `--tensor NAME=kept` has chosen it. The manual promises that the latter ignores changes, so no rule on the manifest can refuse the former. The agent warns and names the tensor |
