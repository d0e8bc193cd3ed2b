# A standby doubles the time of its member's download

Open, and no fix has been tried. **Found by** a model's trial of rounds with spread arrivals. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** Both download each aggregate over the hospital's link.

**Expected to fail:** `light.TestStandbyDoesNotDelayTheModelOfItsMember`.
