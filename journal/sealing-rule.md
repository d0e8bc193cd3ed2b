# A sealing rule with two constants

## Problem

The [earlier policy](sealing-policy.md) needed ten constants to ration six slots, because each slot added to the close
bound. At 100 Mbit/s it held stragglers for up to a quarter of the phase. [Cumulative batches](close-bound.md) take the budget
out of the bound, so only the link limits the number of batches: each costs 3.6 s to a quorum and 5.2 s to all. The egress
target of 0.35 GB allows four.

The simulator missed the cost because its links had no rate, and its hospitals at most three workstations.

## Options

One gateway in virtual time, with those delivery times and no time for masking (`emulateSlowLink` in `gateway/sealing_test.go`).
30 hospitals of 40, 5% dropouts, lognormal arrivals, a 45 s phase. Each cell is the worst hospital: batches, longest receipt,
and the time from the end of the spread to the last receipt.

| Spread | Earlier policy | Interval, and a pause at any time before a slow batch | **Interval, and a pause with no batch in flight** |
|---|---|---|---|
| 13 s | 3, 14.9 s, 11.1 s | 4, 13.0 s, 11.4 s | 3, 8.9 s, 6.2 s |
| 17 s | 3, 14.9 s, 9.2 s | 4, 8.9 s, 7.4 s | 4, 8.9 s, 7.4 s |
| 20 s (`stragglers`) | 4, 14.9 s, 11.5 s | 4, 8.9 s, 4.4 s | 4, 8.9 s, 4.4 s |
| 23 s | 4, 14.9 s, 9.8 s | 5, 8.9 s, 6.7 s | 5, 8.9 s, 6.7 s |

The last figure depends on where in an interval the last update arrives, from 3.6 to 8.9 s; a spread of 20 s is favorable. The
new rule makes one to two more batches on average (4.0 against 2.8 at 20 s). The middle column was my first version. Only the
other spreads showed that a pause during the first batch queued an extra one on the link.

These lost on paper:

| Rule | Why not |
|---|---|
| Seal when the oldest update has waited one interval | Hospitals drift apart, so the worst of 60 always waits a whole interval. On common multiples all wait alike, half of it on average |
| One batch in flight, back to back | The first arrival gets its own batch, and a fast link spends any budget |
| A token bucket with an initial token | A fifth batch in `stragglers` |
| Only the phase divided by the budget | No constant at all, but a 15 s phase cuts each burst into three batches, and a burst waits for the next multiple |

## Constants

| | Constants |
|---|---|
| ca54d32: 27, and 2 shares of the ledger quota | minQuietTime, quietGapCount, burstDivisor, maxClumpGap, quietGrowth, usualDropoutFraction, minGuestGapCount, maxGuestExcess, maxWaitDivisor, spreadSlotCount, maxFailureCount, countersignTimeout, refusalTimeout, undecidedTimeout, probeInterval, stallTimeout, lingerTimeout, maxResendCount, minRepeatCount, maxCertificatesPerGroup, maxHintBytes, minReceiptAllowance, maxGuestUploadCount, minQueueTimeout, minQueueRateFactor, queueTimeoutGrowth, uploadChunkLength; maxCertificateCount, maxGuestBytes |
| Now: 11, and the same 2 | minSealInterval, maxLag, responseTimeout, stallTimeout, maxFailureCount, maxResendCount, maxGuestUploadCount, minQueueRateFactor, queueTimeoutGrowth, maxOtherGuestBytes, uploadChunkLength; maxCertificateCount, maxGuestBytes |

Only sealing lost mechanisms. The rest of the reduction merges constants that had one meaning and nearly one value, or uses
`grace_period`.

The [update spool](update-spool.md) then added minFreeDiskBytes, minFreeDiskVectorCount and maxOwnUploadCount. That makes 14,
one more than the target. minFreeDiskVectorCount is now derived from the round's layout, which leaves 13.
