# Many tensors or named workstations take quadratic time

Open, and no fix has been tried. **Found by** a model's trial of the limits, and by a review. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** `InferManifest` checks the manifest's size last, after `hasKerasBatchNormShapes` has scanned the following tensors for each one. `Consent.IncludesWorkstation` is a linear search. The test counts allocations, so it shows only the cost of sorting the tensors' names.

**Expected to fail:** `model.TestRefusalOfTooManyTensorsCostsLittleMoreThanParsing`.
