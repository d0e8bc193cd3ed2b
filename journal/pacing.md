# Pacing bulk data

## Problem

With 60 machines at 100 Mbit/s and 40 ms, `stragglers` took 24 s with 9 view changes at MTU 1,500, and 59 s with 23 at MTU
60,000. 59 bulk connections wrote at once, so votes waited in the link's queue or were dropped from it. The simulator and the
promise check missed it: the first has no TCP, and the second ran on loopback.

## What was tried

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

## Result

One run each, on 60 machines of 8 cores. `full-size` had a `submit_timeout_s` of 14.

| Setting | `round_s` | Receipt p99 | Egress | View changes after round 1 |
|---|---|---|---|---|
| `stragglers`, 100 Mbit/s, MTU 1,500 | 13.0, 16.4, 12.3 s | 10.8 s | 0.32 GB | 2 |
| The same, MTU 60,000 | 11.7, 15.9, 16.3 s | 12.8 s | 0.34 GB | 1 |
| `full-size`, 1 Gbit/s, MTU 60,000 | 5.7 s; 7.4 s with an investigation | 3.2 s | 0.130 GB; 0.147 GB | 0 |

Jitter on a single machine set the worst round of rows 1 and 3. In row 1, samples of 20 to 47 ms held it at 5.5 MB/s for 8 s.
In row 3, one sample of 25 ms ended its initial growth at 30 MB/s, and the last receipt came 1.4 s after the median. That made
the round slower than the 4.6 s without pacing. The growth is now reset only by two such samples in a row. That change has not been timed on machines.

## View timeout

`slowExponent` rose only after a view change, and a leader could raise it by proposing a payload that it withheld: 1.45 s a term in the simulator.
With the q-th smallest round trip such a term takes 0.52 s. Pings on the consensus lane did not help (row 2), because the paced link
has no queue. The votes were waiting for payloads: the leader proposes its own recovery message at once, and the 4.5 MB of that broadcast
take 0.4 s. So pings now queue behind the payloads, and follow each large one.

## Fewer bytes at the close

Digests in place of 40 of the 59 shard sums cut those from 59 MB to a measured 19 MB a validator. Stripes stay at 20 MB. Fetching
them from any announcer was not built, since a validator expands a missing stripe itself.

## Below 100 Mbit/s

The scheduler finds 30 Mbit/s too, but the timers of repair and of shard sums assume 100. With 7 validators on emulated links of 30 Mbit/s, four of five
runs repaired shards that were in transit, and in one a validator downloaded the result, for a close of 13 s instead of 3.
