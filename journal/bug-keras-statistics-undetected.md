# Server momentum made a Keras variance negative

Suspected by a model's review of the code, and shown by a test.

**How it showed.** In a model with numbered tensors in Keras's order, two rounds of FedAvgM took a variance from 1 to −0.71, although the trainer sent 0.1.

**Cause.** Without names, only PyTorch's layout was recognized, by its counter. Keras has none, so its statistics passed through the optimizer as weights.

**Fix.** Four vectors of one length are a BatchNorm if the last is positive, the first mostly so, the second is not, and only whole such layers follow.
Those conditions exclude LayerNorm and RMSNorm. A stored manifest does not change, so an existing consortium must propose its model again.

**Test.** `model.TestServerMomentumKeepsAKerasVariancePositive` and `TestStatisticsInKerasOrderAreInferred`.
