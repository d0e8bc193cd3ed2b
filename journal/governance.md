# Governance: actions, replay and idle rounds

## Problem

Membership is immutable within a round, a payload counts only in its own round, and a faulty leader may order a payload
twice. An idle ledger has no round boundary at all, because the check-in timer starts at the first check-in. Up to f
hospitals may use any governance action against the others.

## Replay protection

| Option | Verdict |
|---|---|
| A sequence number for each hospital, in the snapshot | Works, but is state that key replacement, removal and restore must all maintain |
| A set of executed digests | Grows, and refuses the legitimate repeat in enroll, revoke, enroll |
| **An index within the round** | Chosen. The payload's signature already binds the round, so a counter that restarts in each round is enough |

The validator submits again until it sees its nonce among the round's outcomes. After a jump to a snapshot it cannot
know whether the action ran, so actions are idempotent: enrollment is an upsert, and an identical open proposal is
returned instead of a second one. The operator signs nothing itself: it has the validator's key, proves it in TLS, and
the payload carries the signature.

## Ending an idle round

The first plan was "abort at once when a change waits and nobody has checked in". Reading it as an attacker: a hospital
that re-keys one workstation at the start of every round ends each round before the first check-in arrives, and training
stops for good. A fixed delay only moves the threshold, and the full `check_in_timeout` makes every change to a paused
consortium take a minute. Chosen: 1 s for a change with a quorum; for other changes 1 s doubled with each consecutive
idle round, up to `check_in_timeout`. The rounds that an attacker can end then add up to about twice the workstations'
check-in latency. A gateway that announces work holds the early end back, and the ordinary timer bounds a false claim.

A missing share key has to count as a waiting change. With more than f keys missing no check-in gets a quorum, so no
timer would start; `idle_consortium.sh` deletes 2 of 4 keys and sees one aborted round, then published ones. Routine
rotation is the opposite case, and is only announced in a round that has check-ins.

## What one hospital could block or exhaust

| Attack | Answer |
|---|---|
| Enroll a workstation with the key in a pending proposal, so that it fails the uniqueness check | Applying the change revokes that workstation. Reserving proposed keys fails against a leader that sees the proposal first |
| Enroll at the sample cap to block a lower cap | The change lowers the enrollments |
| Use up the 100,000 workstation IDs | A new key keeps its ID, and names are limited to 3 × quota, reserved for each hospital |
| Propose 1.6 GB models | Only a validator that approves or reviews one fetches it or raises its message limit |
| Use up its own payload quota, so that its notices are dropped | 64 actions a round, and reaching that ends an idle round |

It can still keep its quota from being lowered below its enrollment, and take a workstation name that another hospital
wanted. Suspension and another name are the remedies.

## Expiry

Agreed time advances only with notices, so on an idle ledger it may be weeks old, and "agreed time plus 7 days" would
expire a proposal at its first boundary. The proposer therefore states the expiry, each approving validator checks it
against its own clock, and the ledger compares it with the agreed time at a boundary, which is always fresh.

## What the tests found

- A decision with 148 approvers whose names consist of `<` had 95,317 bytes, above a log tile's 65,535, because JSON
  writes that character as six bytes. Names are now limited by their escaped length, and hosts to address characters.
- A backup with data held the secret shares: it skipped a directory, but blobs lie in one flat directory.
- Of 61 exported forms of a workstation list, one was misread silently: names in decomposed Unicode. Names are now
  normalized. Semicolons, tabs and other column orders are refused with the line and the expected columns.

## An approval right after its proposal

Under load, a script proposed at one validator and approved at another, which was one block behind and answered "proposal 4 is
not open". It failed 1 of 4 runs in a stress test. `approve` now waits up to 3 s for its validator to know the proposal, so a
mistyped number takes that long to be refused.

## What an auditor reads

Every auditor could download all models and aggregates, although a payer or a witness needs only the log. The right is
now part of the proposal. The two flags have opposite senses on purpose. `Auditor.IsLogOnly` is zero in every released
genesis file and snapshot, so their digests and their auditors' rights stay. `Change.CanReadModels` is zero by default,
so a proposal grants the models only if the text that hospitals approve says so.
