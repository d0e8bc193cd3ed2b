# A validator repaired a shard that nobody needed

**Found by** a model's review, which noted that `TestEquallySlowLinksCauseNoRepair` passed by its seed. 1 of 24 seeds repaired.

**Cause.** A gateway's spare shard waited behind its shard sums. The recipient saw no progress and fetched k shards, although it had already decoded
the round's sum from k+f others.

**Fix.** A validator that has decoded the sum postpones a repair, until 2 s plus the link time of two models after the close. It cannot omit the
repair, because faulty validators may have announced their sums to it alone. A trickling gateway can cause the same wait, so the close bound is unchanged.

**Tests.** `aggregator.TestRepairIsPostponedOnceTheSumIsDecoded` fails without the fix. None of 48 seeds of the simulator's test repairs now, and it runs 4.
