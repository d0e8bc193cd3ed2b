# Spread uploads on a slow link delayed the close

**Found by** a model's trial of rounds with spread arrivals. A few slow members held the close for 190 to 247 s after the deadline in `foundation-late`, and for 50 to 62 s in `late-arrivals`.

**Cause.** A batch costs a whole model however few updates it has. A gateway sealed its first update alone, and the next one waited for that batch and then cost another.
From the deadline on, the gateway also sent without [relays](relays.md). Removing either cause alone left a part of the delay.

**Fix.** A further update [replaces the batch in transit](replacing-batches.md), so a gateway ends one batch after its last update. That file has the measurements and the failed attempts.

**Cost.** A hospital's first updates get their receipts with its last ones. In `foundation-late` without faults, the median wait for a receipt rose from 54 to 72 s, and the 99th percentile fell from 305 to 177 s.

**Tests:** `simulation.TestSpreadUploadsOnASlowLinkDelayTheCloseByOneBatch`, whose limit is now 9/8 instead of 3/2 of one batch and the close, and `gateway.TestReplacementRule`.
