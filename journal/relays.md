# Relays for slow links

## Problem

A gateway sends n shards of M/k. With n = 31 and k = 11 that is 1.9 M until a quorum has them, and 2.8 M to all. In `foundation`, 21 members on 30 or
50 Mbit/s therefore end the uploads long after everybody else, while 21 validators on 1 Gbit/s are idle. One M is the least that can cross such a link.

## Options

Times are derived for `foundation` with packing, M = 200 MB, unless they are marked as measured.

| Option | Result |
|---|---|
| Send row i to validator i, and let the others repair | Each of the other 20 downloads a whole M for each slow hospital. Rejected |
| One relay for each batch, store and forward | 59 s, then 5 s for 2.8 M on the relay's link. The relay holds 2.8 M, or 1.1 GB unpacked, and its crash or lie repeats all 59 s. It also needs the gateway's signature, or a liar could spend the gateway's slots. Not built |
| Ranges of columns, spread over all relays | The tail is one piece. A relay holds a few pieces, and its failure costs one or two of 64. **Built** |

Columns are independent codewords, so a relay encodes a piece without the rest.

### No trust in the relay

A shard's Merkle leaf covers the whole shard, so it cannot say which relay has lied. Changing the leaves to trees would change certificates.
Instead the gateway sends each validator its usual header, with 32 bytes for each fragment, on its own authenticated connection. That is 62 KB for all of them.
The custodian sees only shards that the gateway has announced, so slots, limits on invalid deliveries and acknowledgements did not change. Nothing is signed.

A fragment with the wrong digest was first logged as an invalid message. Six of 150 simulated schedules then showed honest relays accused for a faulty gateway's pieces.
Nobody can tell which of the two has lied, so the fragment is now dropped in silence.

### No detection of faults

A gateway cannot tell a withheld fragment from one that waits for a full downlink, and in `foundation` ten downlinks are full for the whole phase.
A timeout would send second copies into the bottleneck. The rule therefore only avoids idle links: after its last piece, the gateway sends a missing
fragment to each validator that states that its downlink is not full. If the relay was only busy, the copy has used two idle links.

A lost piece is not given to another relay. That would cost 1 instead of 1.9 to 2.8 times its size, but needs a vote among the reports.
With f of the 21 relays lying, a gateway sends 1 + 0.48 · 2.8 = 2.3 M, which is still below a direct dispersal to all.

At first a relay that lagged by 2 s lost its pieces and got no more. A 6 s outage of the gateway's own link then excluded all 21, eight at a time, and the batch went directly.
A lagging relay now keeps its piece and only leaves the window, until it is unreachable or no other piece is left.

### The bound H

[A later design](relays-after-the-deadline.md) replaces this rule, and gives lost pieces to other relays.

H allows three direct batches after the deadline. A failed attempt would add up to B to each. The gateway therefore gives up the relays 2 s before the deadline,
and sends only what is missing, so H is unchanged. The price is that a batch that is sealed at the deadline gains nothing.
The sealing rule and the cutoff still count with direct batches. Before the deadline, relays can waste one B in all, which the cutoff's lead covers.

In the other direction, a relay's own H has no time for the fragments of others, so it drops them if it is still busy at the deadline.
Relayed bytes also have their own quota at the receiver. Otherwise faulty gateways could make a relay's own shards speculative.

The close bound grows by 2 s. A validator waits twice as long as usual before it repairs a shard of which it has the announcement, because the gateway's
next probe takes a second, and a needless repair costs k shards.

### Who relays

All processes derive the plan from the approved rates, so a relay and a receiver can refuse what the plan excludes. That bounds their memory by the slow
hospitals, and not by all. A measured rate only turns relays off, when a direct dispersal takes under 1 s.

The first budget gave each slow hospital an equal part of each relay's 16 shards. With one slow hospital and 21 relays, that let it send each validator 336 shards with priority.
The budget is now also divided by the number of relays.

## Measurements

One run each, with other work on the machine. The links, and not the processors, bind.

A scaled copy of `foundation-tenth` with 16 validators, 20 members, M = 8 MB and three members on 3 Mbit/s, whose roofline is 23.7 s:

| `ingest_s` | Direct | Relays |
|---|---|---|
| No fault | 41.2 | 25.0, 26.0 |
| Two fast validators killed after 5 s | 69.3 | 32.2, 31.6 |

Without faults, the slowest member's pieces took 24.1 s, and its batch was finalized 0.1 to 0.2 s after the last one. So the forwarding tail is under 1%.
A killed relay was given up after 2 s, while the other connections kept the link busy.

At the real rates, with 10 validators and M = 100 MB, the pieces took 27.4 s on 30 Mbit/s and 16.6 s on 50 Mbit/s. The last acknowledgement followed after 0.2 and 0.6 s.
`uneven-links` with `update_bits=15` had an `ingest_s` of 4.5 and 3.7 s. A batch takes its 25 Mbit/s validator 3.6 s through relays, and would take 6.5 s directly to a quorum.

In `scenarios/relay-liars.json`, three of ten relays corrupt, withhold and trickle their fragments. `ingest_s` rises from 13.1 to 19.4 s; the bytes of a direct dispersal to all take 30 s.

## What binds next

With three fast validators dead, three of the ten slower ones must acknowledge every batch and supply a shard sum. Their downlinks need M/k for each batch: 65 s for
120 batches, against the member's 59 s. In a copy with 31 validators and 29 members, those downlinks carried 66 shards in 30.7 s, of which 26.6 s are the bytes alone.
`ingest_s` was 37.1 and 33.6 s. Nine of the shards were remote batches of the dead validators' 12 workstations. So each batch that sealing or failover avoids is worth 0.54 s at full size.

A connection carries one message at a time, so fragments wait behind their relay's own spare shard, which a full downlink serves last. That only reorders bytes that the
receiver needs anyway. But in the end a few connections hold about ten fragments each, and each fragment waits a round trip for its grant. The downlink then
counts as not full, and the gateways send 45 fragments again, or 3% of its bytes. That tail is about 2 s in the copy. A lane of their own for fragments would remove it, and was not tried.
