# One false announcement postponed the repairs that the decoding needed

**Found by** a model's [run of `foundation-late`](runs-with-spread-arrivals.md#what-stands-in-the-way). Beside two liars, nine validators had decoded 14 to 19 s after the close, and the other twelve together at 35 s.

**Cause.** A validator on a slow link cancels its repairs once it counts k+f announced sums, for the time of 2k shards. It decodes nothing, so it cannot tell a false announcement.
In that run one liar announced nothing, and the other a wrong digest for one stripe, which refutes about half of the quotas. The times fit this order, though the run's logs do not record it:

| After the close | Event |
|---|---|
| 14 s | The first slow validator ends its repair and announces the 21st sum. Nine unmaskers decode, and all other slow validators cancel their repairs |
| 26 s | Their timeout ends, and they start again |
| 35 s | The 22nd sum lets the other twelve decode |

**Fix** (`requestMissingSums`). From 1 s after the close, a validator whose block has fewer than k+f announcements that can match asks those without one, twice a second. The request is a sum request with an empty range.
Its recipient postpones no repair for a second, unless each stripe is already proven.

One request suffices. With f+1, fewer stuck unmaskers could still hold up the stripes, and a liar gains only the repairs that it could cause by withholding its sum.

**Measured** in virtual time, with 7 validators and 20 s for 2k shards on the slow link: the result followed the close by 22.2 s, and now by under 3 s.
The same holds for a liar that announces to the slow validator alone. No run at full size has been repeated. There the first repair remains, so the decoding should take 14 to 19 s.

**Cost.** In a round whose announcements take over 1 s, a repair that has begun is canceled up to 1 s later.

**Test.** `aggregator.TestFalseAnnouncementDoesNotPostponeANeededRepair`.
