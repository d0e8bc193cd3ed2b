# A restart loaded every shard of the round

**Found by** a model's trial of faulty validators and members against the peer protocol.

**Symptom.** With 12 members that ordered none of their batches, a validator's heap went from 375 to 1,385 MiB across a restart.

**Cause.** The restart kept each stored shard, also a spilled or superseded one, and one live shard kept its whole segment in memory.

**Fix.** A restart copies only the shards that the earlier process had in memory.

**Test.** `TestRestartLeavesSpilledShardsOnTheDisk`.
