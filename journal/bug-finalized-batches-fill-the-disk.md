# Members' finalized and first batches could fill a validator's disk

- **Found by** a model's reading of the [disk reserve](bug-members-fill-the-disk.md), and reproduced in virtual time.
- **Symptom.** A member had each batch certified by the validators with larger disks, and delivered it once it was finalized. The validator
  stored them all, below its reserve. It also stored one batch from each of any number of members, whatever the free space.
- **Cause.** Both were exempt from the reserve, and the documented free space did not count their shards.
- **Fix.** A finalized batch needs the same room as any other, and a refused head is repaired into memory. A first batch must leave 256 MiB,
  after the shards that are admitted and not yet written. The documented free space includes a shard for each member's gateway.
- **Tests.** `TestFinalizedBatchesOfAMemberLeaveTheDiskReserve`, `TestFirstBatchesOfMembersCannotFillTheDisk`.
- **Cost.** A validator that is short of disk downloads k shards for each head that it has refused. Below 256 MiB it signs no member's batch.
