# The close bound and cumulative batches

## Problem

The stated bound was 899 s at 1 Gbit/s and 1,420 s at 100 Mbit/s, in a period of 600 s. No test reached it: the simulator's
links had no rate, and the promise check ran on loopback.

## What each change gains

Computed, in seconds, each after those above it.

| Change | 1 Gbit/s | 100 Mbit/s |
|---|---|---|
| Before | 899 | 1,420 |
| A view timeout that liars cannot raise: L from 128 to 19.6 | 465 | 986 |
| One request at every signer, so that slow sources cost nothing | 203 | 724 |
| Cumulative batches: 80 repairs for 342 | 161 | 305 |
| Count repair and unmasking as parallel, which they were | 146 | 231 |
| Count investigations, standbys, surplus shards and pacing at 90% | 201 | 309 |
| Sketch the masks while they are expanded, or while a slow close waits | 148 | 256 |

The last row costs 9% of a stripe's time at 19,200 masks (258 against 235 ms, and 294 against 274, on one core), and nothing
below that count.

## Designs that lost, on paper

| Design | Why not |
|---|---|
| Enforce the old budgets on the ledger, so that rotating the signers gains nothing | 190 batches, 304 s of repair at 100 Mbit/s before standbys |
| Smaller budgets | The target allows 5 for a validator, its guests and its standby together. `stragglers` alone needs 4 and the reserve |
| Slots that expire during the phase | A liar collects certificates early and orders them at the deadline |
| Repair the sum of a gateway's batches, without a commitment to it | 19 liars and 2 honest holders fit a false codeword |
| One validator decodes each batch for all | Its shards cannot be verified if the root has garbage at their indexes |
| One batch in flight, each a child of a finalized head | A leader that delays the parent past the grace period costs the last batch its credit. So a child follows at once, and the ledger holds it for its parent |
| A new chain after each restart | Each adds a head to the bound, so a restarted gateway decodes its head |
| Serve first those that did not sign, so that liars cannot request shards | Liars need not sign honest batches either. A flood of requests can halve a victim's rate, and the bound excludes it |

Asking every signer at once fetches up to 40 shards for a single repair in place of 20. With many repairs the surplus is
confined to the last ones.

## The adversary in the simulator

The model has 2,000 parameters, and the links count its bodies 2,500 times. The product's retry timers see the small size, so
they fire earlier than they would.

- **The first adversary was too weak.** Its victims repaired only about a third of the heads, and the round closed in 87 s.
  The attackers now have unlimited links, and the test counts their heads.
- **Censoring from the deadline cost nothing,** because the changes of leader ran during the grace period. The attackers now
  lead honestly until the result votes, which raised the close at 1 Gbit/s from 15 to 39 s. Before the new view timeout, those 19 terms
  took 27 s, which is more than L. With it the whole close takes 21 s.
- **It found a congestion collapse in the new repair.** At 100 Mbit/s the round was still open after 200 s. A request expired
  when no useful shard had arrived for one timeout, so once copies filled the link, every request expired and made more copies.
  A source's timeout now doubles with each expiry, and the round closes in 128 s (136 s after the changes to pacing and the close).
- **Wrong guess: shards waited behind the flooders' models** on a first-in, first-out uplink. Letting the receivers take turns
  did not end the failure. That model stays, because the bound assumes such a transport.

Not simulated: the time of computation, filled ledger quotas, and the heads of standbys. The test leaves those terms out of its limit.

## The worst adversary in protocol 3

`simulation.TestWorstAdversaryStaysInsideTheCloseBound` runs 60 validators on rated links, with paced bulk data and no time
for computation. 19 hold the grace period, withhold 57 last-second heads from the same 20 validators, serve slow, wrong or no
shards, flood, and censor the votes, while one more crashes. The round closes in 130 s at 100 Mbit/s, and in 33 s
with `-link-bytes-per-second 125000000`.

### A low estimate weakened the attack

After changes to pacing, only 46 of the 57 heads were ordered, and the round closed in 117 s. A certificate that omits 20 victims
needs all 21 other honest validators. One of those had estimated its downlink of 12.5 MB/s at 7.1 MB/s, so it received 65 of 76
shards and sums before the grace period ended. The other 20 were done at least 1.7 s earlier. A correct gateway needs no particular validator.

The attackers now upload 10 s before the deadline instead of 2 s, and withhold their acknowledgements from each other until 1 s before
the end of the grace period. So all heads are ordered last, whatever the pace of their shards. The round closes in 134 s, of a limit of 186 s.

Still open:

- **The estimate stays low.** A sample needs q−1 senders, and neither the attack nor most of the repair has that many. A victim
  that was set to 7.1 MB/s at the start of its repair reached 9.5 MB/s and stayed there for 100 s. The close still took 134 s. But
  the term R assumes 11.25 MB/s, and at 7.1 MB/s the repair alone would take 160 s. Growth without a quorum of paths was not
  tried: nothing would reduce the rate again, and the queue would delay votes.
- Sources now send 185,874 answers (166,851 under the earlier attack), against 53,199 before. The victims receive about 23,000 whole shards.
  The cause is not isolated.

## Three heads for each hospital

Under a flood of requests the bound was 299 s at 100 Mbit/s, against a target of 270. A hospital could have four heads: its validator's, its
standby's and two of remote hospitals. A standby now takes one of the remote chains, so B is 60 and the bound 261 s, or 216 s without a flood.
That halves the remote chains only at hospitals with a standby. Where all have one, a hospital needs another's gateway only after both of its own have failed.

| Option that lost, on paper | Gain | Reason |
|---|---|---|
| One remote chain everywhere | The same | It halves the capacity for failover where there are no standbys |
| A sixty-fourth of the link for floods | 10 s | The ledger's fetches share that class |
| A third of the ledger quota | 16 s | Not enough, and the largest enrollments need the quota |
| Counting the notices as parallel to the repair | 20 s | A faulty leader can order the withheld heads together with the notices |

**Not fixed.** The flood's term assumes one claimed head for each honest hospital. Liars whose workstations start two remote chains at each of 20 honest
gateways can claim 60, which gives 333 s (371 s before).
