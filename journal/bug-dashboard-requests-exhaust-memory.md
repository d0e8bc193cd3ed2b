# Open dashboards ran a validator out of memory

**Found by** a model's trial of the limits, and by a model's review. With four open pages and a noisy query of 5,000 sums,
a validator that was limited to 4 GB ended with `out of memory`.

## Cause

Each request for `/api/query` computed the answer again, and kept all 999 replicates of every value: about 2 GB. The page
gives up after 10 s and asks again, while the abandoned computation went on.

The other routes had the same fault in a smaller form. Each request queued an inspection on the event loop, which stayed there
after its client had left, and a client that did not read held its response without a time limit.

## Fix

- An interval needs only the 25 least lower bounds and the 25 greatest upper bounds, so only those are kept: 416 bytes a value
  instead of 32 KB. The intervals are the same, and `query result` gains too.
- One answer is computed at a time, and its JSON is cached, up to 64 MiB. A computation outlasts its client, so a retry finds the result.
- Each route has 8 slots. A slot is free once the inspection has run *and* the response is written, for which a client has 30 s.
  One pool for all routes was rejected, because viewers could then fail `/healthz`, on which orchestrators restart a validator.

A model's trial of that fix found two more ways. Eight requests whose announced body never came held their slots for good, because the server reads a body before it
writes a large response. And 800 connections with headers of 1 MB took 450 MB before any slot. A port now takes 512 connections, headers of 64 KiB, and 10 s for a whole request
(`validator.TestUnfinishedRequestsAreBoundedInTimeSizeAndNumber`, which failed first).

In the case that showed the bug, the validator's peak is now 247 MB, and all four pages get the answer (one run, on three cores of a loaded machine).

**Cost.** Eight clients that do not read can make their route answer 503 for 30 s. A client that cycles through more than 64 MiB of
answers keeps one computation running.

## Tests

`answer.TestIntervalsDoNotRetainTheReplicates` (151 MiB before), `dashboard.TestAnswerIsComputedOnce` and
`dashboard.TestRequestsOfOneRouteQueueFewInspections` (300 inspections before) failed first.
`dashboard.TestAnswersAreComputedOneAtATimeAndEvicted` covers the cache.
