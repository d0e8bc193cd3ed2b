# Studies at validators and light gateways

[The state machine](studies.md) decides which study has a round. This entry covers who may read it, when its phases end, and what 32 studies cost.

## What an outsider sees of a round

A light gateway needs each round's opening for the validators' addresses and its own enrollment, but an opening holds the study's limits, steps and configuration.

| Option | Objection |
|---|---|
| Give everybody the opening | The norm levels and the steps' weights are not in the log |
| Certify each study's opening in each round | 32 encodings of the hospital list a round, about 4 MB with 600 hospitals (calculated) |
| An opening without a study | Each reader would need a case for an empty manifest and empty settings |
| **Study 0's opening, marked as public** | One more digest in `round_open`. Everybody has joined study 0, so its readers needed no change |

`core.Access.MayReadStudy` is the only rule. A light gateway learns its studies from the round's first event, which f+1 validators state, so one validator cannot pass off the public opening or an old task.
The event lists only active studies, because 256 ended ones would cost each gateway about half a megabyte a round from 60 validators (calculated). An ended study's task is fetched on demand and held for 10 s, for which access can outlast leaving.
Validators serve a gateway the artifacts of all studies of its hospital. For a digest that the task does not name, the gateway therefore asks f+1 of them which study retains it.

With one study a gateway cancels all downloads for the round's model. With several, each short round would restart a large download, so the others stay in the plan.

## Due times

The agreed time of a task precedes the recovery phase that issues it, so a due time from it alone would shorten the training by that phase. `core.TaskClock` starts the training time when the process executes the task, and
uses the wall clock only after a restart or a gap.

## The end of a backoff

A study whose agents started 15 minutes after its creation would have waited up to half an hour on an idle ledger.

| Option, not built unless bold | Objection |
|---|---|
| Rotate among the idle studies | An empty round each `check_in_timeout`, for ever |
| End the backoff whenever a workstation waits | One site, or agents whose trainers crash, would cancel it |
| **Heartbeats state the awaited studies, and f+1 notices name one with t+2 waiting hospitals** | On a busy ledger each further end needs more hospitals, so a repaired study can still wait. Joining again ends that |

On real processes with 32 busy studies, a study in a backoff of 32 s published 8 s after its agents started. Each empty round still holds the ledger for its `check_in_timeout`.

## Faults that real processes showed

Four validators and two members ran 4,491 rounds of up to 34 studies, with restarts and an emptied validator and gateway. The scripted tests had passed.

| Fault | Cause |
|---|---|
| An agent with 33 studies missed its round | A key could have 8 connections, and lost its oldest. It now gets 4 more for each study |
| A member's `study join` hung while study 0 was paused | Its second request for an opening waited for a round of study 0 |

The scripted tests found that the aggregator applied a study's sum to the model of study 0, because `Snapshot` embeds that study's state. Compare the model's digest in such tests, not only the sum.

One extra update at a validator's start changed two seeded simulations without studies, and was removed. In one, seed 6 lost a receipt because its training took the whole `submit_timeout` of 1 s, which is also the simulator's
longest training. That test can fail after any change of the order of events.

## The cost of 32 studies

At first each update looked up every retained artifact and tried every waiting request. Now it checks only the missing artifacts, and a request that needs a later round sleeps for 200 ms. The two changes were not timed alone.
All runs shared 32 cores with a load average of 60 to 320.

| Measurement, with 1,000 parameters and 4 validators | One study | Many |
|---|---|---|
| Real processes side by side, median round in six windows of 12 s, 31 studies | 0.25 to 0.42 s, mean 0.34 s | 0.26 to 0.48 s, mean 0.35 s |
| CPU of a round in those runs, at a validator outside the studies | 69 to 76 ms | 72 to 82 ms |
| At a participating validator, a member's gateway and an agent | 78 to 87, 34 to 39, 31 to 35 ms | 81 to 98, 43 to 51, 49 to 53 ms |
| `BenchmarkRoundAmongStudies`: all validators on one core without latency, 32 studies, three runs | 69, 64, 65 ms | 75, 72, 75 ms |

The benchmark's 9 to 14% is about 2 ms for each validator and round. Its profile shows the snapshot's encoding, the index of the artifacts, and the listing of the one directory of blobs.
