# A long batch spent the last slot before the deadline

**Found by** a model's test of [replacements](replacing-batches.md) with few slots. With `own_batch_budget` 2 or 3 and a batch of 30 s, an update that came 17 s before the deadline was refused,
because the gateway had reached its limit. A member's workstation has no other gateway, so it would have lost its credit. The default limit needs eleven earlier batches for the same effect.

**Cause.** The last slot accrued one batch before the end of the grace period, which is before the deadline if a batch outlasts that period. The rule dated from before the bound H, which has time for a batch that starts at the deadline.

**Fix.** The last slot accrues at the deadline. It still accrues earlier if the measured link is so much slower than the approved one that the batch would outlast H.

**Cost.** An update that needs the last slot waits for the deadline unless nobody is missing.

**Test:** `gateway.TestReplacementsLeaveASlotForEachPunctualUpdate`, and a mutation.
