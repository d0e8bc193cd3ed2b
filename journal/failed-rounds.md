# An exit from recovery

## Problem

With f faulty validators and one wiped disk, a certified batch can have fewer than k shards left. The round then stayed in
recovery for good, and no governance change could apply, because changes wait for the end of a round. The simulator and
the promise check stay within the fault limit, so neither reached it.

The outcome cannot be `aborted`, which promises that no share was released. Workstations rely on that to repeat an update.

## Options

| Trigger | Why not |
|---|---|
| A timeout alone | A slow link fails every round, although each would finish |
| Proof alone: q validators deny holding a batch | The remaining holders cannot deny it and the faulty stay silent. At n = 4, a holder cannot tell "one wiped, one faulty and silent" from "one lying, one slow" |
| A vote of q operators alone | Training stops until 40 hospitals act |
| A timeout that progress renews | Faulty validators renew it with one valid shard at a time |
| Joining only after f+1 notices | Faulty validators can help all honest ones but one to repair, and still withhold their own sums and votes |

We chose a fixed timeout together with a reason. Any quorum contains k validators that acknowledged a given batch. If that
quorum cannot rebuild it, one of them has lost a shard that it acknowledged, and knows so without any timing. Its notice
is the others' reason. For shares, the ledger itself shows that q recovery messages do not suffice. An approved pause
covers causes that we have not thought of.

A faulty validator can claim a loss, so the timeout must exceed the close bound: it is 54 minutes at full size, against
24. A liar together with a link that is too slow for that long can fail a round. The second row shows that no rule can
exclude that and still end the original case. It costs one round's aggregate and no credit.

The timeout is computed from the replicated state instead of being a setting, so that it cannot be set below the bound.

## The timer pauses while the ledger is stalled

Five liars of 16 once stalled the ledger for the whole timeout, while their heartbeats kept the timer running. That stall is
fixed, but the next such fault should cost time only.

| The timer runs | Why not |
|---|---|
| While the height grows | A round that has lost its shards orders nothing, so it would never fail. A censor makes blocks |
| While nothing is pending | A stream of invalid payloads would hold it for good |

It pauses while one share message or vote has stayed pending for 5 s. Valid ones are bounded by the quota, and an invalid
one does not stay. The pause is also added to the peers' deadline, which one honest validator and f liars could otherwise set.
