# Sealing batches

A gateway must decide when to seal a batch without knowing whether a missing workstation is slow or gone. The first
policy rationed six batches with ten constants. Cumulative batches made that unnecessary, and the rule of the second
part replaced it.

- [When a gateway seals](#when-a-gateway-seals)
- [A sealing rule with two constants](#a-sealing-rule-with-two-constants)

## When a gateway seals

### Problem

A gateway does not know whether a missing workstation is slow or gone. Each batch costs all 60 validators a shard, a
sync and a certificate of 40 signatures, and there are only 6 slots. Sealing late adds directly to `ingest_s`.

### Options

Scenario full-count (burst, 5% dropouts, 15 s deadline) on one 32-core machine that ran other jobs too. There the
runner shares the cores with the validators, so a "burst" arrives over several seconds. One run of two or three rounds
each, so only the batch counts and the large differences mean anything.

| Policy | Batches | `ingest_s` | `ordered_bytes` |
|---|---|---|---|
| Pause of 4 mean gaps within the waiting batch, times missing/waiting; at most 1/16 of the phase | 231-284 | 8.1-8.5 | 12.1-12.6 MB |
| Pause of 2 such gaps, times 1 + (missing/usual)²; at most 1/8 | 172-256 | 7.9-10.2 | 11.0-12.2 MB |
| **Gaps over all of the hospital's arrivals, times 1 + (missing/usual)⁴, times 3 for each sealed batch; at most 1/4** | 107-108 | 4.1-4.9 | 10.1-10.2 MB |

On 60 machines, where a burst is a burst, the last policy gives exactly 60 batches.

- **Wrong guess: the pause was too short.** Lengthening it changed little. The defect was that the mean gap was taken
  within the waiting batch. After the first batch, a lone straggler has no gap, so each was sealed after 20 ms and
  took a slot. The fifth slot opens only at the middle of the phase, which is why `ingest_s` sat at 7.5 s plus a commit.
- **More batches made more batches.** Their certificates took CPU from the runner, which spread the arrivals further.
  Certificate checks were 28% of a validator's profile under the second policy and 16% under the third.
- The last three slots are held until 1/8 of the phase, its middle and its deadline. That is what guarantees a straggler
  its credit, whatever the pauses did before.

### Clumped arrivals

A trace of each gateway showed why the last policy still made 138 groups and 112 batches in one round. A hospital's
workstations arrived within about 1.2 s, with gaps far above twice the mean. The early seals then kept the validators
busy, which starved the runner, and the last check-ins took until 3.3 s.

The pause is now also at least a quarter of the burst so far, up to 300 ms. Rounds then had 60 groups and 60 to 69
batches. Counted from the end of an upload, that pause would add to every receipt on separate machines, where a burst of
uploads is long but not clumped. It now counts from the last request, and so runs during the uploads.

### The budget against receipt latency

60 machines, 500,000 parameters, lognormal arrivals over 20 s, 25 s deadline; one run each.

| `own_batch_budget` | Batches | Receipt p50, p99 | `ingest_s` | Most egress | Most CPU of a validator |
|---|---|---|---|---|---|
| 2 | 120 | 8.6, 12.7 s | 5.7 s | 56 MB | 11.0 s |
| **6** | 278 | 3.6, 6.8 s | 5.5 s | 112 MB | 14.5 s |
| 16 | 279 | 3.5, 6.8 s | 2.2 s | 103 MB | 14.9 s |

At 6, some gateway is down to its last slot and holds the final stragglers until the deadline. 16 avoids that at no cost
in a healthy round, but the worst-case repair in the close bound grows with the budget, so the default stays at 6.

### Summed batches against one update a batch

The same machines and model, burst arrivals; one run each.

| | Batches | `round_s` | `ingest_s` | Most egress | Most CPU of a validator | Ordered |
|---|---|---|---|---|---|---|
| **Summed** | 60 | 3.6 s | 0.9 s | 39 MB | 6.5 s | 9.7 MB |
| `max_batch_size` 1, budget 64 | 2,276 | 6.9 s | 4.9 s | 284 MB | 18.3 s | 16.7 MB |

One update a batch keeps each update's own masked bytes available, and remains a setting.

## A sealing rule with two constants

### Problem

The [earlier policy](#when-a-gateway-seals) needed ten constants to ration six slots, because each slot added to the close
bound. At 100 Mbit/s it held stragglers for up to a quarter of the phase. [Cumulative batches](close-bound.md) take the budget
out of the bound, so only the link limits the number of batches: each costs 3.6 s to a quorum and 5.2 s to all. The egress
target of 0.35 GB allows four.

The simulator missed the cost because its links had no rate, and its hospitals at most three workstations.

### Options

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

### Constants

| | Constants |
|---|---|
| ca54d32: 27, and 2 shares of the ledger quota | minQuietTime, quietGapCount, burstDivisor, maxClumpGap, quietGrowth, usualDropoutFraction, minGuestGapCount, maxGuestExcess, maxWaitDivisor, spreadSlotCount, maxFailureCount, countersignTimeout, refusalTimeout, undecidedTimeout, probeInterval, stallTimeout, lingerTimeout, maxResendCount, minRepeatCount, maxCertificatesPerGroup, maxHintBytes, minReceiptAllowance, maxGuestUploadCount, minQueueTimeout, minQueueRateFactor, queueTimeoutGrowth, uploadChunkLength; maxCertificateCount, maxGuestBytes |
| Now: 11, and the same 2 | minSealInterval, maxLag, responseTimeout, stallTimeout, maxFailureCount, maxResendCount, maxGuestUploadCount, minQueueRateFactor, queueTimeoutGrowth, maxOtherGuestBytes, uploadChunkLength; maxCertificateCount, maxGuestBytes |

Only sealing lost mechanisms. The rest of the reduction merges constants that had one meaning and nearly one value, or uses
`grace_period`.

The [update spool](update-spool.md) then added minFreeDiskBytes, minFreeDiskVectorCount and maxOwnUploadCount. That makes 14,
one more than the target. minFreeDiskVectorCount is now derived from the round's layout, which leaves 13.
