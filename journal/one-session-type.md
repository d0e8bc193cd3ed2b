# One session type for validators and light gateways

## Problem

Packages `node` and `light` each had a `Session` and a route table for the same 14 operations, and a third table listed
the operations that a light gateway may query. The roles were checked in the table at a validator, but inside each
handler at a light gateway, so a new handler could forget them. `light` imported 13 names from `node` and seven of its packages.

## Design

`core/session` has the only table, access check and order of refusals. Each request gets a `Source`, which also holds
the request's state in that process. Layer `core` has the other shared code, and an architecture test keeps `node` and `light` apart.

| Option | Result |
|---|---|
| Sources that return values, with all responses built in `session` | Not built. A validator builds a response in a worker from a checkpoint that it has captured, and a light gateway polls its reader, so they share no read path |
| A table of peer messages in `core`, which `node` extends | Built and dropped: two tables and about 30 more lines, because some header types belong to `catchup`, `checkpoint` and `logstore`. `light.New` gets the one table as an argument |
| Moving `custody` and `deadline` to `core` | Not done. Only the slot accounts, `AbbreviatePayload` and `Resumption` are shared, and those moved |

The first version had 104 more product lines than the two copies, although the design review expected fewer: the
copies shared their checks, not their reads. The total fell below that of the copies by deleting what had existed only because there were two types: the
adapters of package `validator`, `MeteredSession` and the enumeration of `gateway.SelectStep`.

## Where the copies differed

| Case | Validator before | Light gateway before | Both now |
|---|---|---|---|
| A key without the role, while the process is not ready | Invalid | Unavailable, with epochs and the excluding opening | Invalid |
| An unknown operation, which the decoder already refuses | After the readiness check | Before it | Before it |
| `GetEntries` with an empty or negative range | Invalid | Asked f+1 validators, then unavailable | Invalid |
| `GetArtifact` without a digest | Unavailable | Invalid | Invalid |
| The download of an earlier model or an aggregate, or an auditor's of the round's model | Counted toward the client's memory limit | Not counted | Counted |
| The ended opening of round 0 | Refused once the opening was certified | Refused at once | Refused at once |
| A check-in for an ended round | Searched the round for a contribution, and ignored it | Read the result | Reads the result |
| A submission while the phase has no gateway | Not checked | Waits | Waits |

Both tests in `light/session_test.go` fail on the two copies. `TestEachOperationAdmitsOnlyItsCallers` lists the admitted
keys of each operation apart from the table, and fails for a route that it does not list.

## Cost

A request allocates its `Source`, so a refused check-in takes 5 allocations in place of 4. Three alternating runs of
300,000 such requests on a heavily loaded machine, in µs of CPU time for each:

| | Before | After |
|---|---|---|
| Validator | 0.85, 1.03, 0.84 | 1.15, 1.36, 0.88 |
| Light gateway | 1.21, 1.02, 0.73 | 1.11, 1.02, 1.04 |
