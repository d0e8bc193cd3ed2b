# The time of the close

These are two passes over the measured time of the close, first without liars and then with them. The second replaces
the first one's rule that no substitute is asked before the close. [close-bound.md](close-bound.md) has the worst case.

- [The critical path of the close, and floods](#the-critical-path-of-the-close-and-floods)
- [The close with liars, and with 24,000 workstations](#the-close-with-liars-and-with-24000-workstations)
- [Toward a round of 3 s](#toward-a-round-of-3-s), a later pass over the whole round

## The critical path of the close, and floods

### Problem

On [60 machines](sixty-machine-runs.md) at 1 Gbit/s the close took 1.57 s: 0.19 s for the notices, 0.43 s until the secrets, 0.66 s
for unmasking and 0.25 s for the votes. With 19 silent or lying validators it took 3 to 4.5 s. The simulator and the promise check
test only the bound, which is far above either.

### Changes

| Change | Before | After |
|---|---|---|
| Recover the secrets from recovery messages as they arrive. Only the vote waits for their order | 0.95 to 1.27 s from the close, at 100 Mbit/s | 0.45 s |
| Decode the early shard sums before the close | 0.05 s at 100 Mbit/s, and 0.15 to 0.27 s at 1 Gbit/s, beside the recovery | 0 at 100 Mbit/s |
| Replace a sender whose announced sum lags the others | 1.16 s in a test; 3.1 s on 60 machines | Below 0.5 s in the test |
| A backup sender for each stripe, and no pause while a validator is silent | A slow validator expands 2 of 7 stripes in a test | 0 |
| After the result, wait for the sums in transit before downloading 40 MB | 2 downloads in a test | 0 |
| Start each broadcast at the next validator | | Not timed apart |

The first two rows are medians on 60 machines. The others have not been timed there.

These lost on paper:

- **Fetch a missing stripe from an announcer.** Its f+1 digests are complete only at the end, so the request adds a round trip.
- **The preceding validator as the backup.** With 19 silent neighbors, it would send 19 stripes or leave 18 without a sender.
- **Request substitutes before the close.** Early sums start 250 ms apart, so a third of the senders would count as silent.

### Floods

Downloads by clients were not paced, so f hospitals could fill an uplink and push the scheduler to its minimum rate. They now have
a class of weight 2. A peer also got one turn on each of two lanes: 19 had 0.49 of a link, and now have 0.32.

The rest stays in the bound, which is 451 s at 100 Mbit/s against a target of 270. A liar that did not sign an honest batch asks for
its shard exactly as the victim of a withholding gateway does, so no source can prefer the victim. A higher class for first requests
therefore gains nothing in the worst case. It would also need a lane to inherit the class of its queued messages, which gives a flood that class.

### The attack on separate machines

`close-bound` at a77d84d, with the review's change to the downlink's delay and added logging: 60 virtual machines of 2 cores,
100 Mbit/s, 40 ms, MTU 1,500. Times are from the upload deadline, in seconds, from the logs.

| Round | Closed | Median vote | Result |
|---|---|---|---|
| 1 | 11 | 105 | 124 |
| 2 | 11 | 95 | 116 |
| 3, with the flood | 11 | Stopped after 80 | |

The run reached its time limit, so it was neither merged nor checked. A victim repaired 19 heads in 98 s, which is 4 MB/s where the bound
assumes 11, and under the flood the rate fell to 1 MB/s. The probes took saturated cores for a queue. Changes 7 and 8 of
[the rate control](pacing.md#what-traces-showed-about-the-rate-control) followed, and the attack has not run with them.

## The close with liars, and with 24,000 workstations

### Problem

In [the runs on 60 machines](failover.md#failover-and-takeover-on-60-machines), `standby-liars` took 8.1 to 9.3 s against a target of 7, and the close of
`ten-times` took 15 s. The simulator and the promise check test only the close bound. These are the first rounds, in seconds after
the median close, for the median validator and in brackets the last:

| Run | Secrets recovered | Sum decoded | Unmasked | Result served |
|---|---|---|---|---|
| `standby-liars` | 0.11 | 1.55 (2.87) | 1.59 (2.91) | 1.95 (2.95) |
| `standby-silent` | 0.10 | 0.43 (0.64) | 1.54 (1.73) | 1.93 (1.95) |
| `ten-times` | 0.91 | 1.36 (8.24) | 6.63 (11.75) | 7.01 (11.87) |

With liars the decoding is the critical path, although the links were idle for over 3 s before the deadline. By the code and one
validator's sending rate, four steps waited for the close and then ran in series: the repair of withheld shards, the timeout of
withheld sums, a first codeword that a wrong sum spoils, and the request for all sums. The repair waited only because the run
had a deadline of 8 s: with 25 s, its own timeout of 5.8 s comes first.

### Changes

None has been timed against the old code on real processes. The tests have a latency of 5 ms and no link rate, so they show only which steps remain.

| Change | Before, in its test | After |
|---|---|---|
| Request substitutes before the close once no sum has arrived for 0.5 s, and all announced sums once the codeword is refuted | Decoded 24 ms after the close | Under 5 ms: no message |
| Once the early sum is due and no shard has arrived for 1 s, a gateway gets only the time that it would get after the close | 12 ms | Under 5 ms |
| No pause after the quota of stripes while a validator has announced under half of its own | 551 ms for the next stripe | 400 ms |

The first two should leave the unmasking as the critical path. That took 0.66 s without faults, so we expect up to 0.8 s for
the median validator and up to 1.8 s for the last. The wait of 0.5 s answers [the earlier objection](#the-critical-path-of-the-close-and-floods) to early
substitutes. One trace of `ten-times` has about 0.4 s of idle cores where the pause would be, which the third change should remove.

In one run of 7 validators on one loaded machine, with emulated links of 1 Gbit/s, one withholder and one sender of wrong data,
the median validator had the sum at the close and the last 0.12 s later.

A late batch makes the requested sums obsolete. They take at most 3.6 s at 100 Mbit/s, beside the ordering of the notices, so the
close bound is unchanged.

`standby-liars` will probably still miss 7 s, since its check-in and ingest alone took 5.5 and 5.9 s.

### Roofline of `ten-times`

22,770 self masks and about 69,000 pair masks of 1,230 dropouts are 1,830 GB of key stream. Each stripe needs f+1 validators, so each
expands a third, 610 GB. At [38 GB/s a core](mask-expansion.md) that is 2.0 s if the 8 virtual cores are physical ones, and 4.0 s if they
are 4 with two threads each; we do not know which. The measured 5.7 s include the pair seeds and the pause. The last two validators
were 4 to 5 s later, and their machines were still receiving at a low rate throughout. Ingest, at 27 s, exceeds the target by itself.

### What was not built

| Option | Reason |
|---|---|
| Discard a sum that differs from its announced digest | It defeats only the test's liar. A real one announces the digest of its wrong sum |
| Correct errors from k+2e sums, and confirm by digests | A second codeword and a round trip cost about as much as the other sums at 1 Gbit/s |
| Leave a wrong batch before the median batch is finalized | Healthy hospitals then upload twice ([change 5](failover.md#changes)) |
| Expand self masks before the close | A round that then aborts must have released no share. They are a quarter of the masks |
| Recover only a third of the secrets at each validator | A stripe needs all seeds, so each would verify the others against their commitments. That saves part of 0.9 s and adds a hop |
| Fewer than f+1 validators for each stripe | There is no check of a key stream that is cheaper than its expansion |
| A slow validator downloads the result instead of finishing | In these traces its downlink was the limit |

## Toward a round of 3 s

Three rounds of `full-size` at f4b40d6, on 60 machines of 8 cores at 1 Gbit/s and 40 ms, took 4.3 to 5.0 s. Several hosts were contended.

| Step | Seconds |
|---|---|
| Opening until the last finalized check-in | 0.69 to 0.82 |
| Roster notices | 0.16 to 0.19 |
| Ingest: median receipt; last receipt | 1.6 to 1.8; 2.2 to 2.9 |
| Dropout notices | 0.17 to 0.20 |
| Secrets, at the median validator | 0.08 to 0.09 |
| Unmasking | 0.61 to 0.66 |
| Next model, votes and checkpoint | 0.23 to 0.26 |

A validator's profile of 18.5 core-seconds had 2.2 in the decoding's multiplications and 0.9 in the sum of the updates. Both add to
a vector from `make`. If its memory is fresh, the read maps the kernel's zero page, and the write takes a second fault.

| Change, alone | Before | After |
|---|---|---|
| `field.NewAccumulator` writes each page first: page faults for adding to a fresh vector of 20 MB | 9,777 | 4,894 |
| The same, core-ms in three alternating runs | 45, 72, 20 | 14, 15, 11 |
| The gateway projects a batch's sum while the members countersign: core-ms that start only after the last countersignature | 41 (fingerprint 4.5, row sketches 36) | 0 |

These are means of 10 calls on 4 cores of one overloaded machine, and not gains of `round_s`. The first change gains nothing on
memory that the heap has already used. The second removes no work, and the sketches already ran in parallel, so we expect 10 to 20 ms.
It wastes that work on a draft that is discarded.

Neither closes the gap to 3 s. These were not built:

| Option | Calculated gain | Obstacle |
|---|---|---|
| Broadcast the votes for the child block, so that each validator forms the commit proof | 20 ms for each of about 4 commits | Faulty validators could vote to some followers only. Those would leave the view without voting, and the honest leader would lack a quorum. They would have to vote first or forward the certificate |
| Send shards while the members countersign | Up to 0.35 s, the time of 42 shards on the link | Validators would hold shards without a manifest, which needs a new message and a memory limit for discarded drafts |
| Verify a batch's 40 norm proofs on several cores at the gateway | Under 50 ms | Each task repeats the multiplication by the generators, which costs as much as 10 proofs |
