# A model with another adapter size repeated the download of its kept tensors

**Found by** a model's trial of [the resumed downloads](bug-frozen-model-never-arrives.md): 31 MB for a base of 30 MB that the member held, and a lost round.

**Cause.** A stored model was read at the offsets of the new one, so it needed the same layout.

**Fix.** It is read through its own kept ranges. A light gateway now stores its models in the validators' compact form, which records those.

**Cost.** A light gateway hashes the kept tensors instead of writing them in each round, and copies them once more when it reads a model.

**Test.** `light.TestAnotherAdapterRepeatsNoKeptTensors`.
