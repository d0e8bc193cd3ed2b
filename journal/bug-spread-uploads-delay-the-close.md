# Spread uploads on a slow link delay the close

Open, and no fix has been tried. **Found by** a model's trial of rounds with spread arrivals. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** A batch costs a whole model however few updates it has, and a gateway seals its first update alone. From the deadline on it also sends without relays. Neither cause is isolated.

**Expected to fail:** `simulation.TestSpreadUploadsOnASlowLinkDelayTheCloseByOneBatch`.
