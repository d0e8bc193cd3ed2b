# The upgrade from protocols 1 and 2

## Problem

`wire.Version` was the first element of every hash. Setting it to 2 made a genesis file of ca54d32 fail its founders'
signatures, because the ledger ID changed. No test noticed: each test, the simulator and the promise check made their
ledgers with the build that they tested. The hash domain is now the constant 1.

That leaves the harder part. The execution rules of version 2 give other entries for the same blocks, and will change
again. In a rolling upgrade the validators stop at different heights, some blocks are final on one validator only, and
some are certified but not final.

## Options

| Option | Result |
|---|---|
| Execute the stored blocks under the current rules | Changes old entries: the roster and contribution entries differ |
| Each validator converts its own stored log | Forks as soon as two logs differ in length |
| Discard the blocks, and agree on the longest log that f+1 report and q do not exceed | Designed, not built; see below |
| Derive the entries of old blocks with frozen rules, and continue the same chain | Chosen |

Agreeing on a log looked best at first, because it keeps no rule of version 1. It has two faults. With 4 validators,
one absent, and logs of 10, 10 and 12 entries, nobody can tell whether the 12 are forged or whether one of the others
hides a checkpoint of them, so it must stall or risk a fork. Worse, version 1 synced its blocks and not its log. In the
consortium stored in `cmd/fedledger/testdata/upgrade`, which got SIGKILL in the submit phase, `north-ct` holds a receipt
for round 7 whose entry is on no validator's disk. Only the block is. Any migration that starts from logs loses it.

## Design

Package `migration` (about 1,400 lines) turns version 1 blocks into entries and snapshots. It has its own types, and it
neither validates, signs nor sends anything, so a version 1 program is still refused. Consensus is untouched: locks and
certified blocks carry over, and its safety argument covers the upgrade.

Payload kinds of version 2 start at 9. Each version votes only for its own kinds, and two quorums share an honest
validator, so every block of version 1 precedes the first payload of kind 9 or more. That payload is the switch, at
the same height everywhere, and no notice of version 1 can be replayed into a round that opens again.
Acknowledgements cover the protocol version for the same reason. The version in the genesis file tells a wiped
validator under which rules the ledger began.

## Checks

- 1,000 random chains (24,500 rounds) executed by ca54d32 give the same log root after every round. The repository
  keeps 8 of them; `testdata/record.sh 1 -chains 1000` repeats the long run.
- Each state of the disks of 5 validators during a round that ends an epoch, and three with one validator rounds
  behind: about 100 stops, each with and without a power loss, upgraded by a bare quorum and then a late validator.
- A rolling upgrade of running ca54d32 processes passed.

## What the recorded stops found

A validator beyond the retained blocks takes only a certified snapshot, and peers served only their newest. Such a
validator still votes, so a bare quorum could finalize the end of a round whose checkpoint then needed its signature.
Nobody could proceed until another validator returned. That needs no upgrade, but a rolling upgrade makes it likely.
A validator now stores and serves a snapshot only once a checkpoint covers it.

One of 204 cases still stalled: version 1 had synced a snapshot and lost its checkpoint. A validator that has not yet
passed the upgrade therefore also accepted a version 1 snapshot that f+1 validators of its latest known epoch sent.

That was a mistake. Every wiped validator of such a ledger starts before the upgrade, for good, so 2 of the 5 keys of an
ended epoch gave one a forged log whenever the honest answers took 4 s. Requiring q−1 senders is no fix, because that
is f+1 for 4 validators, and q senders could simply sign a checkpoint. The path is deleted. The one case now waits for
another validator, and its test requires that nothing is installed until then.

## Protocol 3

Version 2 also synced only its blocks, and each `round_open` entry holds the digest of the whole state. So the
migration needs everything that reaches a snapshot, down to the edges of half-answered investigations.

| Option | Result |
|---|---|
| Keep a copy of version 2's packages `round`, `investigation`, `governance` and `membership` | 5,300 lines, and parts of `model` |
| Execute old blocks with those current rules that have not changed | Least code, but weights, limits, time and the survivor minimum all change, and each change would fork old ledgers |
| Require a clean stop, and agree on the stored logs | Stalls or forks as above, and loses receipts after a kill |
| One frozen rule set for both versions | Chosen. The package grew from 1,390 to 2,674 lines |

The rules of the two versions differ in about a dozen branches, because version 2's additions are inert while their fields
are zero. They are short because they keep only what reaches the log: a refusal has no text unless a proposal can be
valid when made and invalid when applied, a rejected batch needs no record since each reason is permanent, and the
scope of an investigation is an opaque value.

A recorder drives b92a03e's state machine with random blocks, a sixth of the chains after an upgrade from version 1.
The third chain showed that a new hospital lost its sample quota. The 27th showed that version 2 rewrote a literal `\u00e9`
in a rejection's reason, although the first 12 had covered 98% of the statements. All 1,200 chains now give the same
root after every round, and so did 200 with the 16 MiB eviction limit lowered to 4 KB on both sides. The repository keeps
12. Rolling upgrades of running ca54d32 and b92a03e processes passed with the quorum lost in each of the three phases.

### Quotas in a round that opens again

The upgrade's snapshot lies in the middle of its round's blocks. A validator that restarted from it had not charged the
earlier payloads, so it alone admitted one more certificate of an exhausted author, and its notice waited for good.
Always ending the round would add an aborted round to each idle upgrade, and resetting the pool would give the ledger a
second kind of boundary. Instead the node reports the previous round number until the upgrade. The ledger never
charges a payload of a future round, so the upgrade is an ordinary round boundary to it.

## Golden vectors

A sender and a receiver of one build agree on any label or message kind, so no behavioral test pins them. Package
`golden` fills each wire type by reflection, which makes a new field change a vector without a new test. The product's
own tables say which kinds and operations need a vector, and a scan of the source says which hash labels do.
