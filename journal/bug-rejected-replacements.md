# Rejected replacements cost the original batch its credit

**Found by** a model's review of [replacements](replacing-batches.md), and confirmed in virtual time. A batch with one honest update was in transit, when another honest workstation and several faulty ones
uploaded 1 s before the deadline. A colluding validator had one of the faulty ones credited just before each batch would have ended.

| Faulty workstations | Without replacements | With them | After the fix |
|---|---|---|---|
| 1, 2, 4 or 5 | Both credited | Both | Both |
| 6, 7, 8 or 16 | The first | Neither | The first |

**Cause.** The ledger rejects a batch with a member that is already credited. The replacement had canceled the first batch, and each repetition again held all remaining updates, until the bound H ended.

**Fix.** After two such rejections in a due phase, the gateway repeats the batch that began the replacements alone, and the other updates follow as its child.
It does not if a double submitter was in that batch, which the ledger would then have rejected too.

**Why two.** H has time for three batches. A split after the first rejection would cost a batch whenever one workstation has also been credited through a failover.

**Cost.** The later updates need one more batch after two rejections, as they did without replacements. Other rounds are unchanged.

[Reservations](bug-double-submissions.md) have since replaced this fix, and closed what follows.

**What stayed open.** Updates that first share a batch with the faulty ones still lose their credit if the rejections outlast H, also without replacements.
Only the first batch of a series is restored, so this includes an update that a replacement added before the faulty ones came. A gateway cannot tell which member will be credited elsewhere, and each attempt takes a batch.

**Tests:** `gateway.TestRejectedReplacementsDoNotCostTheOriginalBatchItsCredit`, `gateway.TestOriginalBatchWithADoubleSubmissionIsNotRepeatedAlone`, and a mutation.
