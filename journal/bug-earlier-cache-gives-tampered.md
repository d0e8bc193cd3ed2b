# The cache of an earlier release made an honest log `tampered`

**Found by** a model's trial of the operator's tools.

A model proposal was open at the end of a segment that 1aee754 had cached, and was applied after the upgrade. `statement` and `prove` answered `tampered` until `verify` ran.

## Cause

The auditor took an earlier release's state for its own, although that lacks what later rules track. Each release's cache has such gaps:

| Cache | Gap |
|---|---|
| 275925f, 1aee754 | Open proposals, and so the model and the pause that they change |
| 472dff7 | The same if it continued from one of those; [a new hospital's policy](bug-member-and-policy-in-one-round.md), [a derived cohort](bug-derived-cohort-gives-tampered.md) and [a rollback's settings](bug-rollback-carries-any-setting.md) |
| All | [The earlier models](bug-rollback-with-a-false-round.md) |

## Fix

| Option | Result |
|---|---|
| Forget the model at an unknown decision, and nothing else | It repairs one gap of five. Without a bound, a forged decision would also excuse any model |
| Use the old cache, and replay everything after a rejection | It cannot see what the old state wrongly accepts |
| Never read an old cache | Every upgrade would need the archived segments |
| **Read it only in place of an archived segment** | Chosen |

With all segments present, the first command after an upgrade verifies the whole log once, which is the cost. Otherwise the state is marked as inherited, and so is each state that continues it.
It is replaced as soon as the segments are back. An inherited state tolerates decisions on proposals that are older than the first one it has seen, and cohorts that were derived.
If one of the four rules that depend on a gap fails, the verdict is `incomplete`, with the advice to restore the segments. To accept such an entry would accept a forged one too.

## Measured

Five logs of real consortia of 472dff7, one founded by 1aee754, were cut into a segment after each entry. The earlier binaries cached 369 of those states.
With the segment present, each gave the statement of an empty cache. Without it, 298 did. The other 71 lay after a decision that the earlier auditor had misread, and are `incomplete`.
One of those was `tampered` at first: a state of 472dff7 that had already ignored a model's decision.

## Tests

`audit.TestLogsOfProtocol5AreValidWithEachCache` has six of those caches. `audit.TestRandomHistoriesAreValid` marks its state as inherited after each entry.
