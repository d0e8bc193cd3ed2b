# Shards with a false parent escaped the members' memory pool

**Found by** a model's trial of faulty validators and members against the peer protocol.

**Symptom.** 12 members that named a check-in group as the parent of their batches held 1,372 MiB of a validator's memory.

**Cause.** An unverified shard was evicted only if nothing was held under its parent's digest. A group has no shard, so its children waited for good.

**Fix.** Only a live batch of the same gateway and account protects its child from eviction.

**Test.** `TestShardsWithAParentOfAnotherChainStayWithinTheMemberPool`.
