# The whole validator runs on one event loop

## Problem

The starting design made consensus and the round's state machine deterministic, and left the gateway, share custody,
aggregation and catch-up to goroutines. The failures reported against similar ledgers (commit, sync and view change
racing into a deadlock; a false height that leaves catch-up stuck) sit in exactly that second group. A simulator that
covers only the first group would not see them.

## Options

| Option | For | Against |
|---|---|---|
| A goroutine for each role, with locks | Straight-line code | Cannot be replayed from a seed; lock order between ledger, gateway and sessions |
| Each role returns a list of effects, as etcd's raft does | Pure | Seven roles with disk and CPU work between their steps need a continuation type for each step |
| One loop, with a `Host` that offers a clock, timers, workers and a network | One implementation for sockets and one for the simulator; no locks | Heavy work must be moved to `Host.Go` by hand |

None of the three was measured against another. We chose the third because the simulator then runs the same `node`
package as the product.

## Consequences

- Events only record what happened and ask for an update. One `update` pass makes all decisions, so retry, restart
  and the normal path are the same code.
- A `Store` panics with a typed failure instead of returning errors. No caller could continue after a failed sync, and
  the loop turns the panic into a clean stop before the next message leaves.
- A validator sends messages to itself through the loop, so no role has a case for its own index.
- The state is stored only at round boundaries. A restart replays the round's blocks, which is cheap because all
  signatures are checked before a payload is ordered. The log's root comes from a frontier inside the state, never from
  the stored log, so a flipped bit on the disk cannot be signed.

## Splitting `Node`

`Node` had 88 methods, each of which could change any field. Parts with a pointer back to it would only have moved the
methods. A package for each part would have needed a configuration of about eight services each; only `statistics`, which
needs four, got one. The other parts embed a shared `replica` without the other parts' state, and name each part that they
use. `Node` keeps 34 methods.

The simulator's traces of 24 schedules showed that the split changed no behavior. All differed at first, but so do two
runs of one binary: share encryption draws ephemeral keys, which reach digests and signed evidence.

Two places broke the loop's rules. Workers wrote the pair seeds through atomics, and now get a copy, so they no longer
skip a part that peers confirm while they run. The handlers of acknowledgements and of pair seeds started the next step
themselves, and now request an update. The cost of neither change is measured.
