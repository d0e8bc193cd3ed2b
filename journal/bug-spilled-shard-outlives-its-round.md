# A shard that was written after its round stayed on the disk

- **Found by:** a model's review of the deletion after a departure. It is shown in virtual time, not on real processes.
- **Symptom:** Shards of members' unordered batches remained until the next round ended. A departed validator would keep them until its next start.
- **Cause:** Beyond the members' memory pool, a worker writes each shard to a blob of its own. That write could finish after the round's deletion. Only segments were deleted again in that case.
- **Fix:** The custodian also deletes such a shard if it was closed during the write.
- **Cost:** None.
- **Tests:** `custody.TestShardThatIsSpilledAfterItsRoundIsDeleted`.
