# An interrupted restore cannot be repeated

Open, and no fix has been tried. **Found by** a model's trial of the operator's tools. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** It writes into the final data directory, and cannot tell its own remains from a validator's data.

**Expected to fail:** `operator.TestRestoreCanBeRepeatedAfterAFailedWrite`.
