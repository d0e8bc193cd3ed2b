# Runs with spread arrivals

## Question

With updates that arrive over 90 s, dropouts, kills and liars, where does the time from the deadline to the last hospital's model go, before and after the changes of sealing, relays and downloads?
One machine cannot answer that: a round's updates are 240 GB, and a scaled copy spends its cores on 240 processes' heartbeats instead of on the links.
The smallest set is that of [`foundation`](foundation-runs.md), with six more machines for the standbys' memory: 31 of 6 cores for the validators, 24 of 8 for the members, and one for the merge.

A second question needs 120 machines, because its updates are 480 GB: with uploads that resume, is `ten-times` within twice the limit that its local links allow, and does it keep every credit?

A third: are `foundation` and `full-size`, whose updates come at once, no slower than before these changes, and is the first round of `full-size` still slower than the others? They need their usual 55 and 60 machines.

## Method

The method is that of [the earlier tables](where-the-time-goes.md#method). The network also caps each validator's machine at its rate. Every run passed the independent check and kept every credit, and none was discarded.

The limit of `tail_s` is 78 s: an update at 90 s and one batch at 90% of 30 Mbit/s (119 s) end 29 s after the deadline, the fastest measured close took 12 s, and the download takes 37 s.
A round can beat it if its slowest hospitals' updates come earlier, or if their links carry more than 90%.

## `foundation-late`, before and after

One run each. **The hosts of the first were more contended:** the median machine lost 310 to 420 core-seconds of a round, against 75 to 120 in the last.
The simulator, which has no such noise, closed the earlier code's rounds [within 25 s of that run](replacing-batches.md#method).

| Product | `tail_s` by round | Worst over the limit | Deadline to close | Close to result | Download | Batches |
|---|---|---|---|---|---|---|
| 46c444ff, before | 285, 355, 332 | 4.5 | 190, 247, 202 | 23, 34, 56 | 72, 74, 74 | 240, 236, 244 |
| be67972f: relays, replacements and one download | 70, 70, 108 | 1.4 | 19, 16, 22 | 13, 13, 49 | 38, 41, 37 | 124, 139, 169 |
| **168d17a1, after** | **63, 59, 98** | 1.3 | 15, 10, 21 | 12, 9, 39 | 36, 40, 38 | 123, 140, 164 |

The shorter rounds make round 3 harder: the three killed validators now restart in it, beside the two liars.
Each change's own gain is with [replacements](replacing-batches.md#what-each-change-gains), [relays](relays-after-the-deadline.md#measurements), [the standby's download](bug-standby-doubles-the-download.md) and [early repairs](bug-slow-validators-repair-late.md).

Seconds from the opening. The percentages are of a hospital's mean time in the phase, until 90% have ended it. The deadline is at 181 to 183 s.

| Run and phase | 50% | 90% | Last | Computing | Stolen | Sending | Receiving | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **Before, round 2** | | | | | | | | | | |
| Check-in | 1.0 | 1.4 | 3.7 | 54% | 21% | 7% | 22% | 55% | 21% | Not examined |
| Upload, to the receipt | 183 | 262 | **430** | 22% | 20% | 63% | 13% | 3% | 23% | Members on 30 and 50 Mbit/s. The last one's final update was ready at 27 s |
| Close, from the deadline | 430 | 430 | 430 | 13% | 18% | 17% | 9% | 2% | 61% | Waiting for those |
| Decode and unmask | 458 | 460 | 461 | 38% | 16% | 35% | 15% | 1% | 33% | No tail |
| Model at the gateways | 482 | 506 | **538** | 49% | 24% | 26% | 78% | 21% | 8% | 30 Mbit/s links, shared with the standby |
| **Before, round 3** | | | | | | | | | | |
| Upload, to the receipt | 119 | 210 | **385** | 26% | 23% | 90% | 13% | 4% | 4% | Members on 30 Mbit/s |
| Decode and unmask | 435 | 437 | 438 | 26% | 17% | 12% | 24% | 1% | 45% | No tail |
| Model at the gateways | 449 | 482 | **513** | 37% | 19% | 1% | 93% | 15% | 1% | As above |
| **After, round 2** | | | | | | | | | | |
| Check-in | 0.7 | 1.1 | 1.9 | 53% | 13% | 4% | 12% | 43% | 30% | Not examined |
| Upload, to the receipt | 136 | 175 | 192 | 21% | 14% | 61% | 10% | 5% | 29% | A member on 30 Mbit/s, 111 s after its last update |
| Close, from the deadline | 191 | 192 | 192 | 24% | 8% | 27% | 34% | 3% | 52% | Waiting for it |
| Decode and unmask | 197 | 199 | 200 | 56% | 7% | 32% | 48% | 0% | 21% | Validators on 300 Mbit/s |
| Model at the gateways | 208 | 224 | 241 | 54% | 11% | 14% | 86% | 29% | 5% | 30 Mbit/s links |
| **After, round 3** | | | | | | | | | | |
| Upload, to the receipt | 108 | 158 | 203 | 25% | 11% | 92% | 12% | 7% | 4% | A member on 30 Mbit/s, 111 s after its last update |
| Decode and unmask | 238 | 238 | 239 | 23% | 7% | 16% | 35% | 0% | **43%** | See below |
| Model at the gateways | 246 | 263 | 279 | 44% | 13% | 1% | 86% | 28% | 5% | 30 Mbit/s links |

| Update to receipt: median, 99th percentile | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Before | 54, 305 | 109, 372 | 46, 319 |
| After | 71, 167 | 86, 171 | 56, 160 |

### What stands in the way

- **The slowest link.** The last receipt follows its hospital's last update by 111 to 119 s, and 400 MB need 107 s at the full rate. The download takes 36 to 40 s for 37.
- **Decoding beside two liars still takes 35 s, against 6 s.** The early repairs removed that delay in a copy with 13 validators, but at full size it only fell from 45 s.
  Nine validators had decoded 14 to 19 s after the close, and the other twelve together at 35 s, which suggests a timeout. One validator on 300 Mbit/s also lost many connections just then. The [cause](bug-false-announcement-postpones-repairs.md) was found later.

## `late-arrivals`

Three alternating runs on an idle machine of 32 cores. `close_s` and the download varied by at most 0.2 s.

| Product | `close_s` by round | `model_download_s` | Update to receipt, 99th percentile |
|---|---|---|---|
| 472dff7 | 53.9, 48.5, 60.5 | 23.7 | 80, 74, 85 |
| 936ac72d | 7.0, 8.8, 20.9 | 12.3 | 41, 43, 41 to 42 |

## `ten-times`

One run of 292f33fd, with each hospital's workstations on a second machine. It is the first that the checker has accepted: 45,631 credits, none lost, and no validator unresponsive.
Polled on its own machine, `/healthz` took at most 2.1 s. `round_s` was 84 and 112 s, and `net_round_s` 69 and 83 s. The earlier runs had other hosts, so the gain is not attributed.

Before the run, plain TCP for 5 s carried 1.08 Gbit/s on the slowest pair of machines, and 2.06 on the median one. With 7 s for the check-in and the close, the limits are 63 and 37 s.
That measurement is noisy: the slowest pair then delivered its 7.6 GB in 21 and 40 s. Against the tenth percentile of 1.47 Gbit/s, or 48 s, `net_round_s` is within twice the limit, and the second `round_s` is not.

| Round 2 | 50% | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Check-in | 1.8 | 2.1 | 3.1 | No tail |
| Upload, to the receipt | 37 | 50 | 77 | The last three machines lost 110 to 280 core-seconds to the hypervisor. In round 1 they lost 5 to 16, and took 32 to 42 s |
| Unmask | 82 | 82 | 83 | No tail |

## What bursts pay

| Scenario and figure | 46c444ff | 168d17a1 | Runs |
|---|---|---|---|
| `foundation`, one round with the kills, `cycle_s` | 176.2 | **181.7** | One each, on the same 55 machines |
| `large-model-links`, the worst round | 45.0, 45.9, 44.9 | **47.9, 45.4, 46.5** | Alternating on one machine. The 47.9 had a contended host |
| `full-count`, the worst round | 8.2, 8.8, 8.0 | 8.1, 7.4, 7.7 | The same |
| `uneven-links`, at 42b0d06f | 10.8, 10.6, 10.8 | 10.7, 10.8, 10.8 | The same |
| `silent-links-standby`, at 42b0d06f | 3.6, 3.5, 3.4 | 3.3, 4.4, 3.3 | The same |

The first two are 3% slower, and neither cause is isolated. In `foundation`, the last masking ended 1.8 s later and the last receipt 5.2 s.

`full-size` had four rounds and a deadline of 8 s. The second set of machines ran the opposite order, because the first set's hosts became busier from run to run.

| Pair, and its first product | 46c444ff, `round_s` | 168d17a1 |
|---|---|---|
| 1, 46c444ff | 5.7, 4.9, 5.1, 5.2 | 6.3, 5.7, 5.8, 6.1 |
| 2, 46c444ff | 8.3, 7.5, 6.9, 6.5 | 7.5, 8.2, 7.5, 7.8 |
| 3, 46c444ff | 8.8, 7.3, 6.8, 7.4 | 14.8, 8.5, 7.5, 8.5 |
| 4, 168d17a1 | 10.8, 5.6, 6.9, 6.4 | 8.2, 5.7, 5.1, 6.1 |
| 5, 168d17a1 | 8.4, 5.6, 4.9, 5.2 | 8.9, 6.4, 5.9, 5.6 |
| 6, 168d17a1 | 7.7, 4.7, 4.5, 4.5 | 9.0, 6.2, 6.7, 6.4 |

**Rounds 2 to 4 were slower in five of six pairs,** with a median of 6.3 s against 5.6. The median hospital's round took 4.3 s against 4.1, and the processor time of each pair differed by under 3%.
So the loss is at the slowest machines: `check_in_s` 0.97 against 0.71, and `ingest_s` 3.59 against 3.09. Those also lost more time to the hypervisor in the slower run of each pair.
No fix was tried. [Later runs on one machine](cost-of-bursts.md) examine the kept heap reserve and the uploads' windows.

The first round is still slower, mostly in its check-in: a median of 2.2 s, against 2.6 s with 46c444ff. The [heap's reserve](slower-first-round.md) cannot explain that, because these runs began at once.
A first round also has two view changes while the processes connect, and each workstation's first handshake. The 14.8 s waited 8 s for one machine's check-ins.
