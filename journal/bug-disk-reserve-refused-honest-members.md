# The disk reserve refused an honest member's batches on an almost empty disk

- **Found by** a model's trial of the fixes for members, before a release.
- **Symptom.** With 200 members of which one ran, and 11.5 GB free, 3 of 8 punctual updates were credited.
- **Cause.** The [reserve](bug-members-fill-the-disk.md) grew with each batch of a gateway and with all gateways, and the gateway did not know it.
- **Fix.** It counts only hospitals on the roster, and grows only from a gateway's second unordered or rejected batch on.
- **Test.** `TestHonestMemberUsesItsBatchLimitWhileTheDiskHasRoom`.
- **Cost.** Ordered batches may use the disk down to the reserve. On a disk that cannot hold all batch limits, faulty members can so take the room of honest ones.
