# Payload dissemination

**Problem.** Validators withhold their deadline notice until the certificates that they know are finalized. So a payload
that one honest validator holds must be finalized, with bounded memory, and a burst must not slow the ledger.

## Quotas

A quota of pending payloads per author fails: a faulty author fills each validator's quota with different payloads, none
can be forwarded, and all suspect an honest leader forever. Memory is therefore charged to the sender. The author's quota
counts finalized payloads, on which all agree. Blocks list body sizes, so a proposal cannot make a voter fetch over 8 MiB.

Voters do not refuse a repeated payload. A validator that started from a snapshot cannot know what was finalized, and one
honest refusal could block a quorum. They suspect the leader afterwards instead.

## A burst of 2,400 payloads

`BenchmarkFinality/disk/burst`: 60 validators in one process on 16 cores of a shared machine, five bursts a run. Versions
were timed alternately, three runs each.

| Change | Medians, ms | Worst bursts, ms |
|---|---|---|
| First version | 575, 865, 790 | 3,852, 7,208, 1,793 |
| Inventories list at most 32 digests, not 4,096 | 629, 869, 788 | 899, 2,754, 964 |
| Also 2 validation jobs of 256, not 4 of 64 (no gain; dropped) | 847, 680, 793 | 1,466, 852, 941 |
| Second series: the inventory limit alone | 840, 808, 783 | 1,148, 1,052, 1,038 |
| Second series: with deferred signatures | 346, 338, 298 | 552, 533, 456 |

The first profile showed 15% in inventories: once a burst outlasted half a timeout, everyone announced everything to
everyone. The limit cut the tail and left the median. Signatures were 57%: 144,000 checks, whatever the batch size.

A follower that gets a payload from its author's own connection needs the signature only to pass the payload on. It now
verifies it when it becomes leader or the payload is a timeout old. Three traps came with that, and the last two have tests:

- A follower with no signed payload pending verifies at once, or it would notice a dead leader late.
- Unsigned payloads must not start the leader's timer, or wrong signatures would depose honest leaders.
- A finalized payload may survive only with a wrong signature, so block sync relies on the commit proof alone.

Later runs, with the machine overloaded by other jobs, had medians of 725, 510 and 1,312 ms.

## Catch-up on a slow link

Retries every 200 ms asked more peers for what was already in transit. At 100 Mbit/s a validator downloaded 268 MiB for
16 MiB of missing payloads. With one request in flight, whose deadline includes its transfer time, it downloads 16 MiB.

## Whom to ask

Requests went to the peers whose heartbeats claimed the height, and to the leader only if there was none. Two liars of 16 that
claimed 2⁴⁰ and gave each validator different payloads stalled honest leaders beyond the test's minute, and five made a round
fail. Now the proposer serves its proposal, and the signers of the highest certificate serve the rest: 0.30 s with or without
the claims. One queue of peers replaced two cursors and the spent claims. A retry asks one peer instead of two, which
lowered the copies of a 16 MiB backlog from 1.3, 2.3 and 3.4 to 1.1, 1.8 and 2.4 (40, 5 and 20 Mbit/s, simulated).

An outage left the fetch timeout doubled six times, so each withholding peer then cost 14 s. **Wrong guess:** doubling only when
late answers arrive. On a shared downlink the copies delay that evidence, and the third case took over 4.8 copies. Now only the
transfer time doubles. That alone left 4 MiB payloads waiting for 21 s, so it also doubles only if bytes of the answer are arriving.

## Who can spend a quota

| Quota | Could another spend it? |
|---|---|
| A sender's pending payloads; the 32 digests of its inventory | Yes, with payloads for it to relay, which cost its hospital the round's credit. Own payloads now have their own of each |
| Its link and work budget | Yes: peers requested again what their pools had dropped, and answers preceded its certificates. Both are fixed |
| A standby's finalized payloads of the ended round | Yes, by a leader, since the key is gone: 60 quotas. All payloads of that round now share one |
| An author's finalized payloads of this round | No. They need its signature, a repeat is free, and it accuses each offender once |
| A gateway's certificates in a phase | Yes, by guests, with a raised `guest_batch_budget`. They now have their own count |
| Own batches and groups; governance actions | No. They are charged to the authenticated gateway or author |
| The quota for relayed payloads; guest budgets | Shared by design. The first only delays a relay until the ledger drains it |

A quota for each pair of sender and author would let f liars fill f² quotas of memory. Two for each sender double it.

Forged copies of a proposed payload counted as held while they awaited verification, and so suppressed the request for it. Only a
copy from the author or the proposer counts now.

The credit promise required finalization within the grace period, which liars control. Testing it with a stalled ledger found one
dependence on commits: a group's second certificate waited for the first to be finalized.

**Not fixed.** A validator that alone gets a liar's quota uploads it to every peer, and as a leader it may lose its term meanwhile.
With 2 liars of 7, distinct quotas for each validator and simulated uplinks of 100 Mbit/s, the next commit took 9.4 to 11.7 s
(9.7 to 15.0 s before). Proposing large payloads only with a proof of availability would end that, at a round trip more.

## Fetches on the transfer layer

The ledger had two retry loops and two backoffs of its own, and assumed 100 Mbit/s. On 60 machines a validator with 25 Mbit/s received 9 MB
for 3.4 MB of certificates, because it fetched what was already in transit. All fetches now use `transfer.Fetcher`, with a timeout of T/2.
These are copies of the needed bytes on paced links in virtual time, for one seed:

| Case | Before | After |
|---|---|---|
| A burst of 4.6 MB to 25 Mbit/s, 31 validators | 1.54 | 1.01 |
| The same to a leader with 50 Mbit/s | 1.91 | 1.31 |
| A backlog of 16 MiB at an unknown rate, 60 validators: 100 Mbit/s | 1.0 in 1.9 s | 1.1 in 1.5 s |
| 40 Mbit/s | 1.2 in 4.2 s | 1.0 in 3.5 s |
| 5 Mbit/s | 2.6 in 77 s | 1.1 in 29 s |
| 20 Mbit/s, payloads of 2 MiB | Over 4.1 in 27 s | 2.0 in 13 s |
| 100 Mbit/s, three withholders | 1.0 in 1.9 s | 1.0 in **2.7 s** |

| Attempt | Result |
|---|---|
| One request at a time, as before | 2.2 to over 4 copies. One sender never measures the link, so beside the initial rate every source seems to trickle. Parts of 128 KiB from many sources fill it instead |
| No timeout while the downlink is full, as for shards | Not built: a repair fills it for minutes, and one withholder would stall the ledger for that long. Timeouts pause only while f+1 validators send payloads |
| A short timeout also for whether an answer is alive | The most advanced answer was declined: 12 copies and no end at 5 Mbit/s |
| The same short window for those senders while catching up | Over 8 copies of the payloads of 2 MiB, but 1.7 s with withholders |
| A tenth of the initial rate until it is measured | No gain; removed |
| The largest possible size for an answer of unknown size | A model review showed that 5 announcers which send padding hold a payload for 22 s. With 32 KiB and no cancellation it is 2.3 s; the old loop took 1.0 s |

## Check-in certificates without their groups

A certificate repeats its group, which is 57 kB for 40 workstations and has just crossed the same connection. The author's broadcast now names the group, and
the receiver rebuilds the certificate. A validator without the group fetches the whole payload as it would a lost one.
Check-in of 60 hospitals of 40, on paced links of known rates in virtual time, with 1 ms for any job:

| Links | Until the roster | Bytes into one hospital |
|---|---|---|
| 100 Mbit/s | 0.88 to 0.56 s | 7.6 to 4.3 MB |
| 300 Mbit/s, and that hospital 25 | 1.96 to 1.15 s; there 2.9 to 1.8 s | 8.2 to 5.1 MB |
| 1 Gbit/s, with hints | 0.335 to 0.31 s | 10.6 to 7.3 MB |

Ordering only digests would save the same bytes, and disk space too. But recovery needs all commitments to identify a wrong share, so they would
need their own storage and fetch. Hints already stop below 200 Mbit/s, except in a first round, before any rate is measured.

The simulator's certificates are below the threshold of 8 KiB. With a threshold of 0, 600 schedules passed once.

## A leader with 1 Mbit/s

`fedledger-simulate --coalition --links --validators 10` cost a hospital its credit in 3 of the first 150 schedules. In those that we traced it had
1 Mbit/s. Mostly it led while liars sent 1,100 tiny payloads: its proposals are not paced, they held up its heartbeats for 3 s, and each retransmission for as long again. Large
proposals are no longer repeated, which leaves 1 of 150. **Not fixed:** in seed 22 the first broadcast and its block responses suffice.
