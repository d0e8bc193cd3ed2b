# Pacing and rate control

Bulk data must not delay votes. The first part has today's rate control. The last has the transfer layer under it, and the two
earlier controllers. The second has the traces that corrected the first of those. [full-links.md](full-links.md) adds the approved rate.

- [Regulating the queue](#regulating-the-queue)
- [What traces showed about the rate control](#what-traces-showed-about-the-rate-control)
- [Pacing bulk data](#pacing-bulk-data)

## Regulating the queue

### Problem

With [the throughput estimate](#the-estimate), the hospital with 25 Mbit/s still lost credit, and `stragglers` had lost 2 s. A traced run
on 60 machines of 2 to 4 cores, with links of 100, 50 and 25 Mbit/s and two uploads, showed why:

- The first estimate of an uplink took 4 to 6 s, in which a third of the packets were lost.
- A rate 5% above the link's never counted as an overload. The sockets filled, and losses of 25 to 50% lasted for 15 s.
- Those losses silenced connections for 1.7 s. Each was then replaced, and its shard began again.
- Healthy links fell to 45 to 70 Mbit/s, and took 8 s to recover.
- A peer that had been idle since the check-in still sent the prefix of 1 Gbit/s: 11 MB from all of them.

### Method

The virtual network loses nothing, so it showed none of this. 60 validators in network namespaces, which now have delays,
overloaded 32 shared cores. So a throwaway program ran one `Mesh` behind an emulated link, and 59 in a second process: real TCP, MTU 1,500,
40 ms, and a queue of 60 ms that drops. After a check-in, both directions carried 2 to 5 dispersals at once. The figures are the seconds
until 39 shards had left, in one or two runs on a loaded machine. The link alone needs 3.5 s at 100 Mbit/s, and 14.5 s at 25.

| Design | 100 Mbit/s | 25 Mbit/s | Beside a BBR upload | What was wrong |
|---|---|---|---|---|
| The throughput estimate | 3.8 to 6.4 | 25, 36 | 6.8 to 9.5 | See above |
| Rate = peak throughput · (1 + (15 ms − queue)/T) | 3.7 to 4.9 | 18 | 6.6 to 8.8 | Samples took seconds under loss. Draining from the latest throughput left 0.05 of a link with 200 ms of jitter |
| Shorter samples; a queue that does not fall is another's | 3.5 to 4.4 | 16, 22 | 6.4 to 8.2 | An own backlog was taken for another's, and stayed |
| A floor that moves by 1% a sample; prefixes are restated | 3.6 to 4.0 | 15 | 8.3 to 17.7 | The floor sank as fast as the rate yielded: known fault 30 again |
| The floor only rises, or falls on a shortfall | 3.6 to 4.1 | 15 to 21 | 7.7 to 19.2 | On a clean link it rose past the capacity. Samples from a few stalled connections set it to 14 Mbit/s |
| Today's | 3.6 to 3.9 | 14.9 to 15.0 | 6.5 to 8.0 | |

Beside a CUBIC upload today's takes 4.4 to 5.0 s (before: 4.1 to 5.9), and behind its queue of 1 s, 7.2 to 9.6 s (7.1 to 9.1). So it gains nothing there.

| Part of today's design | Evidence |
|---|---|
| A mean of the throughput, not its peak | Bursts after a loss held the peak at 26.8 Mbit/s on a link that carries 22.5 |
| Chunks of 8 KiB | With 16 KiB, 25 Mbit/s lost 13 to 17% of its packets instead of 2 to 4%, and took 16 to 20 s. The floor differed slightly too |
| A floor of two thirds | Beside a BBR upload, fixed rates of 55, 65, 75 and 85 Mbit/s all took 6.0 to 7.5 s. The first lost 4% of its packets, and the others 10% |
| The floor's gain is kept apart, and decays | On 60 machines a single floor rose to 312 Mbit/s on a link of 300, and to 27 on one of 25 |
| The uplink starts from the downlink's rate | A check-in measures only the downlink |
| The queue is a low quantile, at most 15 ms below the median | 12 ms of scheduling noise at the receivers made a dispersal take 4.9 to 6.1 s |
| A connection's silence may last as long as its message has made progress, up to 10 s more | In virtual time, a stall of 3.4 s cost 1.4 MB of a 4 MiB message before, and nothing now |
| Slow downlinks are not in a dispersal's first quorum | In virtual time, five of them made a quorum take 5.05 s instead of under 4 |
| Payloads precede sums and stripes on a downlink | They had a fifth of the link at 25 Mbit/s. That validator fell 20 s behind, and its workstations went to other gateways through the same link |

Nothing tells an own queue from another's except how it answers to the rate, so the floor has a range, from 0.9 to 1.2 of the capacity, in
which it rises until the link falls short. It costs losses for some seconds. The constants were chosen so that the tests of `pacing` pass, and
two are close: jitter gets 0.82 of the link for a limit of 0.8, and several variants got 0.43 beside a queue of 1 s for a limit of 0.45.
That figure depended on the size of a chunk, because the virtual socket took one at a time. It now takes 64 KiB, like the product's. A model review
checked that change; no limit changed.

That review found two faults. Forged arrival times wrapped a path's duration to 0, so that one peer filled a whole sample and set any rate. And
doubling a downlink's estimate after 36 MB without a sample let one peer raise it. It now grows only by what the link delivers, which is slower, so
its new test waits 30 s instead of 15. Before that, a test had shown that a neutral sample in place of an undecided one let one liar of four raise the rate without end.

**Rates are still not stored.** The first check-in measures a validator's link. A light gateway receives no check-ins, so its first batch
after a start runs as plain TCP.

## What traces showed about the rate control

### Problem

After [pacing](#pacing-bulk-data), `stragglers` at 100 Mbit/s still took up to 16.4 s, and each close replaced the leader. Builds that
logged every probe and each step of a round gave the causes below. The simulator has no rate control, and the scheduler's tests
had one endless transfer, little jitter and no other traffic, so both missed them.

### Runs

60 virtual machines at 100 Mbit/s, 40 ms and MTU 1,500, one run each. The last two had 4 cores and a `submit_timeout_s` of 33.

| Build | `round_s` | Receipt p99 | Leader changes | Egress |
|---|---|---|---|---|
| 89eae2b, 8 cores | 13.0, 16.4, 12.3 s | 10.8, 10.8, 10.6 s | 0, 1, 1 | 0.32 GB |
| Changes 1 and 2, and [those of the close](close-critical-path.md) | About 13 and 18 s, from logs; not merged | | 1, 2 | 0.36 GB |
| Changes 1 to 5; passed its check | 12.5, 11.9 s | 10.13, 9.97 s | 0, 0 | 0.33 GB |

Changes 6 to 8 have not been timed on separate machines, and none has at 1 Gbit/s or MTU 60,000.

### Each change by itself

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

### What lost

- **Change 1 was not enough.** The second run still changed leaders, 1.2 s after the close, while the leader's own queue overflowed.
- **Two delayed probes in a row,** the earlier remedy for jitter, left 0.66: on that machine, jitter came in pairs.
- **Growth of 25% or 40%.** The first round's batch took 0.56 or 0.46 s, against 0.50; the longest queue was 46 or 67 ms.
- **A sealing interval of 4.2 s** would cut the receipts by a second. Its run did not finish, but a quorum's shards take 3.9 to 4.7 s,
  so slow senders would fall behind with each batch.
- **One message at a time in place of turns,** on paper: stripes would arrive 0.6 s earlier, but a connection's congestion window
  fits only its share of the link.

A download that outlasts its timeout of 4.2 s is still requested from the next peer, and the first copy is not canceled.

## Pacing bulk data

Protocol 3 replaced a delay controller with receiver grants and a throughput estimate. [Fetching](fetching.md) has the retries
on top of them. The second half of this entry and [its traces](#what-traces-showed-about-the-rate-control) describe the delay controller.

### Why the delay controller went

It lowered its rate whenever the uplink had 20 ms of queue. Any other upload keeps such a queue, so the rate fell to its minimum of
1 MB/s: on 60 machines a round took 43 s and lost 26 credits. And it controlled no downlink, so 59 faster peers overflowed one of 25 Mbit/s.

### The transfer

A prototype with configured rates had shown that two token buckets, for writes and for grants, beat windows. The rest was decided on paper:

| Choice | Instead of | Why |
|---|---|---|
| One message at a time on a connection | Streams | The receiver holds one buffer for each, as before. A higher priority overtakes queued messages, but not one in progress |
| A prefix that needs no grant | An offer, then a grant | Four steps of a round would each lose a round trip |
| The sender can demote its offer | The class from the kind alone | Surplus shards would take equal grants, and a quorum the time of 59 shards instead of 41 |
| Start-time fair queueing | The peer with the fewest bytes in the round | Gateways have sent the most, so heads would come after sums |
| Strict priorities with quotas | Weights | A flood of requests gets a sixteenth, whatever the number of liars |
| The receiver declines by kind | Classifying each offer on the event loop | One small message, and no callback from the transport |

### The estimate

Each chunk carries its send time and the sender's byte count over all peers. Two chunks to one peer thus measure the throughput
of the whole link, and the median of q−1 peers is that of an honest one. Summing acknowledged bytes would let liars hoard their reports.

It starts at 1 Gbit/s. A rate that is too high degrades to plain TCP for a second, while one that is too low wastes the link.

The figures are from the tests of `transfer/pacing`: 60 validators, 100 Mbit/s, virtual time, endless transfers. Each row includes those above it,
and from the second on the model has a bounded queue.

| Design | Share of the link, after 60 s beside an upload with a 1 s queue | With 200 ms of jitter | What was wrong |
|---|---|---|---|
| At a queue of 20 ms, use 95% of the recent peak | 0.23 on the downlink, falling | 0.42 | Reductions came faster than growth: the old fault, more slowly |
| At most one such reduction in 4.5 s | 0.17 | 0.55 | A foreign queue made samples with too little data count as overloads |
| Only samples that the link limited can lower the rate much | 0.36 | 0.75 | The small reductions still added up |
| No further one until the queue has drained | 0.89 | 0.37 | The mean of a queued sample is biased |
| A queue takes back no more than the growth | 0.74 | 0.83 | A clean link queued 200 ms, so 95% of the peak caps it too. That gave 0.60 with jitter |
| Paths that are short of a sample keep their arrivals | Not noted; the test requires 0.45 in every 5 s | 0.88 | Dropping them had discarded the fastest arrivals |

The last two rows' jitter differs: before the last, the model was corrected to keep packets in order, which alone gave 0.57.
The last row slowed the detection of a queue. The longest on a clean link rose from 135 to 164 ms, and the new test's limit was set at 200.
A clean link is used to 0.91 to 0.99. The first 5 s beside the 1 s queue get 0.5.

The first check-in measures a downlink of 25 Mbit/s to within 15%. Ten gateways on one link take at most 1.25 times its floor.

### On 60 machines

Real TCP with BBR and queues of 60 ms showed what the lossless model could not. One run each, in seconds:

| Build | slow, `stragglers` | shared | mixed |
|---|---|---|---|
| b92a03e | 11.6, 13.0 | 43; credit lost | No end |
| As above | 14.2, 13.6 | 26, 38 | 89, 42; 7 credits lost |
| Reduce to the mean, scale the window with the rate, drain the backlog; traced | | 43 with two uploads and a deadline of 36 s; 5 credits lost | 55 |

| Trace | Change |
|---|---|
| A check-in fits into the sockets, so it gave 10 Mbit/s for an uplink of 25, and 20 beside an upload where 45 were to be had | Messages up to 256 KiB measure only a downlink, and only once |
| The mean gave a healthy link 57 of 100 Mbit/s, and each low rate took 8 to 20 s to grow back | The peak again, and fast growth after an overload |
| Grants of the initial rate kept a link of 25 Mbit/s at 30% retransmissions for over 20 s, in namespaces | An overload withdraws the grants, and charges the sockets' backlog |
| The bulk lane kept the initial prefix, and brought 11 MB unasked | All lanes of a peer share its latest prefix |
| From the code, not traced: a check-in that waits for sums blocks the payloads on its lane. The validator at 25 Mbit/s saw a roster 22 s late | Check-ins have the priority of payloads on a downlink, and links below 200 Mbit/s get no hints |
| By calculation, a rate 10% low moves the fourth batch by 2 s | Such a gateway keeps the common sealing interval |

Scaled windows drove the rate to 0.07 beside a 1 s queue. Fast growth at any lasting queue overflowed healthy links. Small chunks on blocked
connections, and no growth while the link holds back data, gained nothing. With the changes, ten gateways on one link queue up to 248 ms
instead of 153, and that test's limit went from 200 to 500 ms. A link of 100 Mbit/s still loses packets for about 4 s of its first batch.

**Not built: storing the rates on disk.** They last as long as the process. A restart costs those first seconds again,
and no timeout relies on the rate alone.

### The delay controller's problem

With 60 machines at 100 Mbit/s and 40 ms, `stragglers` took 24 s with 9 view changes at MTU 1,500, and 59 s with 23 at MTU
60,000. 59 bulk connections wrote at once, so votes waited in the link's queue or were dropped from it. The simulator and the
promise check missed it: the first has no TCP, and the second ran on loopback.

### What was tried

`stragglers` on 60 virtual machines at 100 Mbit/s, 40 ms and MTU 1,500, with BBR. Their links drop packets from about 50 ms of
queue. Each row is one run, with cumulative batches, the round-trip timeout and shard sum digests. Changes within a row were not
timed apart. Rows 2 and 3 had 4 cores a machine and a shorter `submit_timeout_s`.

| | Design | Mean rate | View changes in a round | Repair, each validator | Receipt p99 | `round_s` |
|---|---|---|---|---|---|---|
| 1 | Hold a standing queue of 40 ms: rate = throughput · (1 + (40 ms − delay)/400 ms), from each probe | Swings from 1 to 50 MB/s | 19 and 29 leader changes | 180 MB | Not merged | Not merged; closes of 8 and 16 s |
| 2 | Reduce at 20 ms, by a bounded step, then grow slowly. Repair only once no batch is being finalized | 9.8 MB/s | 7 | 0 | 13.9 s | 17.6 s |
| 3 | Average the throughput over about 7 probes. Two spare recipients. Pings on the payload lane | 10.9 MB/s | 4 and 2 | 0 | 10.9 and 10.3 s | 16.6 and 16.9 s |

- **Design 1 was worse than no pacing.** On paper it is stable and fills the link. But 40 ms was just below the depth of the queue.
  A lost probe reported TCP's 200 ms timeout, the rate fell to a tenth, the probes behind it reported a draining queue, and the rate
  rose to three times the link's. Late shards then started repairs of 20 MB each, which made further shards late.
- **Averaging.** In row 2, one probe with 20 ms of jitter cut the rate by a quarter for 2 s.
- **The tail.** In row 3 most hospitals had their last certificate 5 to 6 s after the last update, but one or two had it after 10 s. An upload
  had missed the last interval and needed a fifth batch. Uploads in progress now get 1 s more.
- **A slow downlink.** A pause in proportion to the last delay alternated between an empty queue and one of 4.8 s, in
  virtual time. A slowly decaying peak of the standing delay keeps it below 0.4 s. This replaces grants by the receiver, which were not built.
- **Canceling stripes** when the recipient announces them saved nothing (19.6 MB of 19.7): connections take turns, so every message has begun by then.
  It was removed. For the same reason a superseded shard is canceled only if it waits behind another one.

Rejected on paper: a window of acknowledged bytes for all peers, which f peers can fill by not acknowledging; and the kernel's
round-trip time, which ends at a proxy.

### Result

One run each, on 60 machines of 8 cores. `full-size` had a `submit_timeout_s` of 14.

| Setting | `round_s` | Receipt p99 | Egress | View changes after round 1 |
|---|---|---|---|---|
| `stragglers`, 100 Mbit/s, MTU 1,500 | 13.0, 16.4, 12.3 s | 10.8 s | 0.32 GB | 2 |
| The same, MTU 60,000 | 11.7, 15.9, 16.3 s | 12.8 s | 0.34 GB | 1 |
| `full-size`, 1 Gbit/s, MTU 60,000 | 5.7 s; 7.4 s with an investigation | 3.2 s | 0.130 GB; 0.147 GB | 0 |

Jitter on a single machine set the worst round of rows 1 and 3. In row 1, samples of 20 to 47 ms held it at 5.5 MB/s for 8 s.
In row 3, one sample of 25 ms ended its initial growth at 30 MB/s, and the last receipt came 1.4 s after the median. That made
the round slower than the 4.6 s without pacing. The growth is now reset only by two such samples in a row. That change has not been timed on machines.

### View timeout

`slowExponent` rose only after a view change, and a leader could raise it by proposing a payload that it withheld: 1.45 s a term in the simulator.
With the q-th smallest round trip such a term takes 0.52 s. Pings on the consensus lane did not help (row 2), because the paced link
has no queue. The votes were waiting for payloads: the leader proposes its own recovery message at once, and the 4.5 MB of that broadcast
take 0.4 s. So pings now queue behind the payloads, and follow each large one.

### Fewer bytes at the close

Digests in place of 40 of the 59 shard sums cut those from 59 MB to a measured 19 MB a validator. Stripes stay at 20 MB. Fetching
them from any announcer was not built, since a validator expands a missing stripe itself.

### Below 100 Mbit/s

The scheduler finds 30 Mbit/s too, but the timers of repair and of shard sums assume 100. With 7 validators on emulated links of 30 Mbit/s, four of five
runs repaired shards that were in transit, and in one a validator downloaded the result, for a close of 13 s instead of 3.
