# What traces showed about the rate control

## Problem

After [pacing](pacing.md), `stragglers` at 100 Mbit/s still took up to 16.4 s, and each close replaced the leader. Builds that
logged every probe and each step of a round gave the causes below. The simulator has no rate control, and the scheduler's tests
had one endless transfer, little jitter and no other traffic, so both missed them.

## Runs

60 virtual machines at 100 Mbit/s, 40 ms and MTU 1,500, one run each. The last two had 4 cores and a `submit_timeout_s` of 33.

| Build | `round_s` | Receipt p99 | Leader changes | Egress |
|---|---|---|---|---|
| 89eae2b, 8 cores | 13.0, 16.4, 12.3 s | 10.8, 10.8, 10.6 s | 0, 1, 1 | 0.32 GB |
| Changes 1 and 2, and [those of the close](close-critical-path.md) | About 13 and 18 s, from logs; not merged | | 1, 2 | 0.36 GB |
| Changes 1 to 5; passed its check | 12.5, 11.9 s | 10.13, 9.97 s | 0, 0 | 0.33 GB |

Changes 6 to 8 have not been timed on separate machines, and none has at 1 Gbit/s or MTU 60,000.

## Each change by itself

The figures are from the tests of `pacing` and `ledger`, in virtual time.

| | Evidence | Change | Before | After |
|---|---|---|---|---|
| 1 | Validators suspected the leader 0.57 s after the close, with a timeout of 404 ms. The first fast pong had reset it during the wait | The highest round trip holds for 400 ms | Leader replaced | Kept |
| 2 | Each delayed probe cost 5%, and each other one gained 0.2%. One machine stayed at 5.3 MB/s | Return to the measured capacity when the delay ends | 0.66 of the link | 0.93 |
| 3 | Transfers ended in tails of 16 KiB every 130 ms with no delay. Shards were late, 9 validators downloaded the result, and that took them 25 to 65 s | A downlink's delay decays with time. Its half-life had been 3.5 s of sending | 0.12 of a path's share | 0.84 |
| 4 | The leader was the slowest sender, with queues of 50 to 177 ms | Consensus messages count toward the rate | Queue of 167 ms | 51 ms |
| 5 | At 1 Gbit/s the rate reached 182 MB/s, and a certificate took 0.82 s for 0.35 s of data | Grow from the measured throughput, by a third | Queue of 77 to 154 ms | 32 to 54 ms |
| 6 | In round 1 the rate stayed 5 to 25% above the link's for a second, because the average counted dropped bytes | Use the latest throughput while a queue persists | 13.9 MB/s after four probes | Below the link's 11.4 |
| 7 | On 2 saturated cores, probes had a delay of 10 to 20 ms, which is Go's polling interval | The receiver reports the kernel's time of arrival | | Not timed |
| 8 | Under a flood, that delay took the capacity down to the minimum rate | Only a standing queue of 40 ms lowers it | 7.6 MB/s | 11.9 |

Change 5 costs the first round 0.1 s at 1 Gbit/s in a model without loss. A review then limited how fast the downlink's delay rises,
because change 3 alone let a link that stays slow queue up to 0.47 s.

## What lost

- **Change 1 was not enough.** The second run still changed leaders, 1.2 s after the close, while the leader's own queue overflowed.
- **Two delayed probes in a row,** the earlier remedy for jitter, left 0.66: on that machine, jitter came in pairs.
- **Growth of 25% or 40%.** The first round's batch took 0.56 or 0.46 s, against 0.50; the longest queue was 46 or 67 ms.
- **A sealing interval of 4.2 s** would cut the receipts by a second. Its run did not finish, but a quorum's shards take 3.9 to 4.7 s,
  so slow senders would fall behind with each batch.
- **One message at a time in place of turns,** on paper: stripes would arrive 0.6 s earlier, but a connection's congestion window
  fits only its share of the link.

A download that outlasts its timeout of 4.2 s is still requested from the next peer, and the first copy is not canceled.
