# Members' unordered batches could fill a validator's disk

- **Found by** a model's reading of the custodian, and reproduced in virtual time.
- **Symptom.** A validator stored each batch that a member delivered and never ordered, however little disk was left. A full disk stops it,
  and any number of members may be faulty.
- **Cause.** Each gateway had a limit, but nothing bounded the total. An acknowledged shard must stay until the round ends.
- **Fix.** A member's further batch is refused unless the disk has 1 GiB, and room for as many batches from every gateway, up to the budget.
  First and finalized batches were [still exempt](bug-finalized-batches-fill-the-disk.md). A fixed pool would have let faulty members take the room of honest ones.
- **Test.** `TestUnorderedBatchesOfAMemberLeaveDiskSpaceForOthers`.
- **Cost.** One `statfs` for each such batch. If more than n−q validators are that short of disk, members get fewer batches.
