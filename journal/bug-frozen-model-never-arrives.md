# A hospital that has fallen behind never gets a large frozen model

Open, and no fix has been tried. **Found by** a model's trial of the limits. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** An opening has four steps. Beyond them a gateway downloads the whole model with its kept tensors, and discards the pieces once that model leads to no current one.

**Expected to fail:** `light.TestGatewayGetsAFrozenModelAfterAnOutage`.
