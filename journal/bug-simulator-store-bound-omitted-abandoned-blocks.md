# The simulator's bound on the store omitted the payloads of abandoned blocks

- **Found by** a sweep with new seeds: `--seed 9112816 --validators 4 --stalls --investigations --links`.
- **Symptom.** "Validator 3 stores 351953 bytes, expected at most 349184", in round 2, before anything is pruned.
- **Cause.** The checker, not the product. A validator syncs a block and its payloads before it votes, so that a certified block survives a power loss.
  The keys start with the height, and the records stay until that height is pruned, even if another block is finalized there.
  A faulty leader had made 768 junk payloads, and on slow links with restarts several blocks that ordered them again were abandoned.
  That left 754 payload records on validator 3 which only abandoned blocks reference. `checkStoreSize` allowed for two copies of each junk payload, one for each time that it is ordered.
- **Fix.** The checker also exempts a copy of such a payload, of a retained round, if a stored voted block of its height and epoch references it and the stored finalized block there does not.
  No constant changed. The abandoned blocks themselves still count, which bounds the number of exempt copies, and so do all other payloads and further copies at undecided or pruned heights.
  The failing moment now counts 243,164 bytes.
- **Cost.** None in the product.
- **Tests.** `simulation.TestAbandonedBlocksKeepTheStoreWithinItsBound` runs the seed and fails with the old checker.
  With a ledger changed to write two unreferenced copies of each payload, the seed still fails the new one.

| Table of validator 3 at the failure | Records | Bytes |
|---|---|---|
| `ledger.payload`, junk | 1,873 | 281,599 |
| `ledger.payload`, others | 75 | 45,483 |
| `ledger.block` | 93 | 94,535 |
| `ledger.finalized` | 87 | 78,932 |
| `logstore` | 63 | 10,694 |
| The snapshot and the other small records | 9 | 6,616 |
| Blobs | | 6,904 |
