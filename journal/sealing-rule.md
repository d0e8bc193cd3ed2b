# Sealing batches

A gateway must decide when to seal a batch without knowing whether a missing workstation is slow or gone. The first
policy rationed six batches with ten constants. Cumulative batches made that unnecessary, and the rule of the second
part replaced it. The later parts change its last slot, its interval and the delivery.

- [When a gateway seals](#when-a-gateway-seals)
- [A sealing rule with two constants](#a-sealing-rule-with-two-constants)
- [Slots that accrue with time](#slots-that-accrue-with-time)
- [Slow links](#slow-links)
- [Shards before the manifest](#shards-before-the-manifest)
- [Countersignatures under overload](#countersignatures-under-overload)
- [Constants that stayed](#constants-that-stayed)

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

## Slots that accrue with time

### Problem

Among 600 hospitals a gateway had 3 slots and kept the last for the deadline. Two pauses, or two multiples of its interval, made the rest
wait for it, and `six-hundred` took [52.6 s](sixty-machine-runs.md#protocol-3). One number was both the usual cost and the hard limit.

### Decision

- **The limit stays at 12.** A faulty member could already make a validator store 15 shards, because rejections return slots. That
  total is unchanged, so a member now has 3 returns instead of 12. It can cause 12 failed verifications instead of 3, and its ledger quota
  rises from 16 to 28 payloads: from 354 to 436 KB with 40 workstations.
- **Half of the slots accrue evenly** over the phase and its grace period. A ready update waits for a slot at most a sixth of that time. One
  that is ready in the last sixth can still wait for the deadline, if its gateway has used 11. Only the gateway applies this, so no clocks must agree.
- **The interval grows with the hospitals,** up to fourfold, which keeps the usual cost at 3 batches.
- **A pause is at most a twelfth of that time.** The estimate for a hospital of 5 with 3 dropouts exceeded its whole burst.

One gateway among 240 hospitals in virtual time, with a deadline of 35 s (`TestGatewayAmongManyHospitals`). Last update to last receipt:

| Arrivals | Before | After |
|---|---|---|
| A burst, then one after 2 s and one after 4 s | 31.0 s | 0.58 s |
| One a second for 15 s | 1.26 s, 2 batches | 1.25 s, 1 batch |

| Rejected | Why |
|---|---|
| All slots accrue evenly | A pause that splits a burst would cost a twelfth of the phase: 47 s by default |
| Accrual for full batches too | Tried: with `max_batch_size` 4 a receipt took 16 s, and waiting cannot enlarge a full batch |
| Workstations announce an update before they mask it | They already do, since masking runs during the upload |

The runner also admitted only 150 updates on a 32 GB machine until their receipts, so `six-hundred` ran as about three waves. It admits 300 now.
That changes the benchmark and not the product, and its gain was not timed alone.

One run on 60 machines, with other changes too, then had 657 batches and a median ingest of 16 s. On four machines, uploads ended after 9 to 13 s, the link took about 4 s because
ten gateways sealed together, and the commit up to 2 s. The worst ingest was still 31 s: one machine lost 37 core-seconds to steal, its validator fell behind, and its
workstations failed over after 22 s. Their remote batches waited about 4 s for the deadline, because a remote gateway counts those at other gateways as missing.

## Slow links

- **Certificates pace the batches.** The interval and a minimal gap followed the estimated uplink. At 25 Mbit/s a low estimate left the link idle
  after the first certificate, and the second batch missed the close. Both terms are deleted.
- **After the first batch, a pause seals only if that batch would leave the link before the next multiple of the interval.**

I guessed that a batch out of step caused the 8 s of ingest in `stragglers`. That was wrong, or a small part. The simulator was given the scenario's arrivals,
hospitals of 40 and a fixed round trip of 40 ms, by a patch that is not kept. With 15 validators, the rule on pauses and a rounded interval moved the worse of two rounds
from 5.1 to 5.1 s at 100 Mbit/s, from 6.0 to 5.6 s at 80, and from 8.4 to 7.5 s at 65.

A trace of 60 machines at 100 Mbit/s, with an ingest of 7.2 and 7.7 s, showed where the time went:

| Step of the last batch | Seconds |
|---|---|
| Last update to the multiple of the interval | 1.0 |
| Sum and encoding, median | 0.04 |
| Sealing to the acknowledgement of half of the quorum | 3.9; at most 4.1 |
| Sealing to the certificate | 4.5; at most 6.1 |
| Certificate to finalization | 0.5 to 1.3 on a full link, and about 0.3 on an idle one |

As the quorum's transfers ended, the 18 spare shards started on idle connections. At those moments retransmissions rose, estimates fell from about 92 to 65 Mbit/s,
and leaders were replaced. Three of four sets of spare shards were then superseded.

Where a batch takes over a second, **spare shards now wait** until their batch is finalized and no further update waits. They leave at once after the cutoff, and when
the quorum has not answered a second after most transfers ended. So validators that are connected and silent cost such a batch that second. With 30 simulated validators at
100 Mbit/s, in two rounds of two seeds:

| Spare shards | Ingest | Receipt p99 | A validator's mean egress |
|---|---|---|---|
| At a lower priority | 5.02, 5.22, 4.95, 4.84 s | 8.9 to 9.2 s | 253 MB |
| **Held** | 4.49, 4.60, 4.46, 4.51 s | 8.7 to 9.2 s | 214 MB |

The simulator loses no packets, so it does not show whether the long tail goes too. On [60 machines](final-runs.md#slow-links), ingest took 5.3, 7.4 and 7.4 s:
one to three hospitals still ended about 2 s after the others.

Not built for these links: sealing on every pause, and replacing that batch by a sibling when another update arrives. It would gain at most 0.75 s of the first row,
and adds countersignatures and stored shards. Longer batches are [now replaced](replacing-batches.md).

## Shards before the manifest

One hospital of 40 on 8 cores of a busy machine, with the full model, four rounds. The last upload ended 0.70 to 0.90 s after the roster. The pause
added 0 to 0.06 s, the sum and encoding 0.06 to 0.09 s, and the countersignatures 0.06 to 0.09 s.

A validator's or standby's gateway now sends the shards with the commitment's root alone, and the manifest behind them. A validator keeps one unverified half
for each such gateway, and checks the joined delivery as before. Members send whole deliveries, because a half for each would take 540 MB. After one discarded draft a gateway
does so too, so faulty workstations cannot fill its link. Ingest in the simulator, with 15 validators, in two rounds:

| Link, and time to countersign | Before | After |
|---|---|---|
| 1 Gbit/s, 75 ms | 0.89, 0.90 s | 0.82, 0.81 s |
| 1 Gbit/s, 600 ms as with two mask layers | 1.47, 1.42 s | 1.06, 1.07 s |
| 100 Mbit/s and `stragglers`, 75 ms | 4.82, 4.88 s | 4.79, 4.77 s |

`TestEquallySlowLinksCauseNoRepair` failed once with this change. Its schedule repaired in 5 of 8 seeds without the change and in 6 with it.

Not built: sending columns during the uploads. It fixes the members before their uploads end, and needs a layout by columns. It could hide 0.3 to 0.45 s, which is the time from the last
request to the last byte, but only where all workstations begin within one upload of each other, as in the runner.
A group or a batch has two network delays and one synced file before its certificate, and none of them can go.

## Countersignatures under overload

In an overloaded run with two mask layers, whole batches missed the timeout of 3 s, uploaded again and computed their evidence again, until a round aborted.
The timeout is now multiplied by the number of silent members for each one that has signed, up to one timeout before the cutoff. A hospital whose workstations are mostly
faulty thus delays its own receipts, but loses no credit. In virtual time, 40 members that take 20 s now make one batch. The overloaded run was not repeated for this change.

## Constants that stayed

The gateway has 13 named constants instead of 15; the aim was 10. Own and remote certificates share one limit, now 72 for each account, and uploads use the transfer layer's stall timeout.
Two more could go only at a cost. Without `receiptMargin`, a gateway whose disk hangs would keep its workstations until the deadline. Without `minHintRate`, hints cost either
0.24 s at 100 Mbit/s, or their absence each validator 0.5 core-seconds for 2,400 workstations.
