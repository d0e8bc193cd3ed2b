# Faulty members could evict the shard that a restarted gateway fetched

- **Found by** a model's review of the members' memory pools, and reproduced with 96 members that do not read.
- **Symptom.** A validator dropped its answer to an honest member. A restarted gateway cannot extend its chain without that shard.
- **Cause.** The pool evicts the largest holders, and faulty members could each hold a little less than one shard.
- **Fix.** An answer shares the memory of the stored shard, so it no longer counts. When the custodian frees the shard it withdraws the answer,
  which then counts again. The pool recounts once a second, or each member could pin a superseded shard unseen.
- **Tests.** `TestFaultyMembersCannotEvictTheShardOfARestartedGateway` failed first. `TestWithdrawnShardsCountTowardThePool` and
  `TestAnswerToALightGatewayIsWithdrawnWithItsShard` cover the bound on memory.
