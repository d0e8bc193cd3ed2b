# The ordered halt

## Problem

Validators of protocols 1 to 4 could stop anywhere, and synced only their blocks. Each release therefore carries the
execution rules of all earlier ones ([upgrade-path.md](upgrade-path.md)). If all stop at one certified snapshot, the next
release only converts that.

## Options for going on without an upgrade

| Option | Result |
|---|---|
| The ledger stops ordering, and a local flag starts it again | Nothing orders the flag against the upgrade, so validators disagree on whether the snapshot is final |
| An ordinary `resume` proposal | Proposals and approvals are log entries, so the next release would need today's governance rules |
| A halt that expires | An upgrade that takes longer races with the expiry, and one that is cancelled must wait for it |
| The halted round counts idle notices, and ignores all else | Chosen. No entry precedes the quorum, and the notice, its quota and its time exist already |

## Design

`Snapshot.IsHalted` is set by an applied `halt_ledger`, for one round. It is no part of the membership, because a pause
withdraws a study's task and a halt must not. The round's own copy of its study is paused, so gateways, alerts and
workstations need no new rule. `Task.IsHalted` changes a task's digest and not its number, which wakes the agents of the
other studies.

The halt is deferred like a departure while an investigation is due, and later proposals wait for its end. A halted
snapshot therefore has no shares to keep and no unproven epoch. Unlike a pause, it does not fail a slow recovery, which would spend a
round's privacy budget.

## What the next release must do

- Accept only a snapshot of version 5 with `IsHalted`, from its disk or from a peer, and convert it.
- After a halt of protocol 6, apply the [revocations](bug-halt-refuses-revocations.md) of the halted round.
- Skip each later payload of protocol 5, but count the authors of the idle notices of that round and epoch. If they are a quorum before
  the first payload of its own, the halt has ended and the old program must run. Both events are in one chain, so all validators agree.
- Mark the data directory only after its first payload is final, so that this return stays possible.

No later release exists, so none of this is tested.

## Checks

`internal/node/upgrade_halt_test.go` has a validator five rounds behind, a wiped one, a power loss on all, a faulty one,
an investigation, a standby and two studies. `TestResultOutlastsAHalt` gets credit for a model that was trained before the halt.
`cmd/fedledger/testdata/upgrade_halt.sh` runs the documented commands on processes, and [a trial](trial-of-studies-under-faults.md) added studies, members and load. The simulator draws no halt.
