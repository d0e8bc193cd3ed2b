# A phase ends when the gateways are drained

## Problem

A validator closed a due phase after `grace_period` unless one of seven conditions suggested work, and gateways and
workstations each predicted that decision with fixed seconds. Over 25 bug entries came from it, and five were open. A batch of
100 million parameters takes 107 s on 100 Mbit/s, against a grace period of 10. One condition also made a validator with a standby wait for
its own heartbeat in round 1, and another waited for validators that had been silent since the roster.

## Decision

The default is reversed: a gateway is awaited until it says that it is drained, is silent, or reaches a bound that follows the model and
the approved link rates. [docs/protocol.md](../docs/protocol.md#the-end-of-a-due-phase) has the rule, and `deadline.isAwaited` is its one function.
"Drained" needed no new field: it is due and not busy. The overload's extension became part of the pause, so gateways see it in the heartbeats.

Rejected on paper: announcing an upload at both own gateways, which lets one hung workstation hold every round; ordering the steps on the ledger,
which loses credit in outages; and judging progress by shard bytes, because an honest gateway sends none while it sums, and a liar can trickle.

## Where the first design was wrong

| Design | Counterexample | Change |
|---|---|---|
| H = `grace_period` + 3·B | For a small model that is `grace_period` again, so a failover of 8.5 s with a grace period of 3 s still lost. So did a restart after 9 s | B is at least 3 s, and the silence timeout at least 10 s. The brief's size keeps its 26 s |
| All silence before the deadline counts | Existing tests, by calculation: a gateway crashes 9 s before the deadline and its workstation notices only when it uploads, or it crashes 11 s before and restarts 5 s after | A gateway that served during the uploads gets the timeout after the deadline, up to twice that in all. It costs nothing from 20 s on |
| Check-in has the same H | Check-in carries no model. One broken gateway whose workstations keep probing it would hold each roster for 18 minutes | Its B is the time of the check-ins |
| Any heartbeat ends a silence | A validator that catches up for minutes is never drained, and would hold each phase for H | `IsOutOfService`: such heartbeats count as silence |
| That, without exception | Simulator: a cut-off gateway returned, its workstations canceled their remote uploads, and the phase closed before its next heartbeat. 3 of 240 random faults | A busy gateway is awaited out of service too |
| Only a restart or a suspension keeps a gateway undrained | Coalition seed 708054: a lagging validator reached the uploads after the deadline and was drained before its workstation had the roster | A late start of the phase counts too |
| Seal at the deadline, and again later | At full size, a validator that paused for 5 s and its standby put five batches on one link, one of them bound to be rejected. A workstation was lost at 3 of 31 seconds | On a slow link no batch is sealed during a dispersal, and a batch with a member that is credited elsewhere is canceled |
| Progress is a sixteenth of the update | 64 uploads of 400 MB share a LAN, and a remote one shares the link with 59 shards | Its share of a sixteenth, and at most of 1/128 of the link |
| A hung workstation gets `grace_period` | The only workstation of an overloaded hospital answers after 11 s | 3 s more until any has answered, since no second batch is needed then. After a slower answer, four times that |
| Overload counts validators that announce work | Stall seed 27: one hospital's slow workstations now upload everywhere after the deadline, and paused the bound for 18 s | Only validators whose own hospital has a missing workstation count |
| Each remote upload extends the bound | 18 silent liars of 40 workstations would add 21 minutes at 100 Mbit/s | Only the largest silent hospital counts: 71 s |

## Results

| Case | Before | After |
|---|---|---|
| `first-round-standby`, `close_s` of round 1 | The grace period | 0.04 s |
| `silent-links-standby`, `close_s` of round 2 | The grace period, and the close | 1.5 s |
| One hung workstation | 10 s | 10 s, or 13 s if it is its hospital's only one |
| One liar, or 19 of 60, with a small model | 10 s | 19 s |
| Close bound at 1 Gbit/s and 100 Mbit/s, calculated | 146 s, 216 s | 162 s, 304 s |

`go test ./internal/testing/simulation -run EachSecond -large-model-sweep` kills, pauses, isolates or mutes a gateway at each second within 15 s of the deadline,
with 100 million parameters on 30 Mbit/s, with and without a standby. Dividing the link rates by 30 instead of scaling the bodies made votes too slow for the simulator's
bound on ordering. The simulator also delivered an upload at once at its end, so its gateway saw no progress; it now streams large ones.

## Overload

16 hospitals of 130 workstations ran with a `check_in_timeout` of 2 s, a `submit_timeout` of 3 s, and all validators on one core of a busy machine. Each row is one run of three rounds.

| Code | Warnings "validator is slow" | `check_in_s` | CPU seconds of a round | Correct workstations without credit |
|---|---|---|---|---|
| 1aee754 | Not counted | 26 to 36 | 77 to 99 | 359 |
| 1aee754, again | 8,817 | | | The runner gave up |
| Drained rule | 9,998 | | | The runner gave up in round 2, around a stall of the whole machine |
| And check-ins stay at their own gateway | 169 | 9 to 14 | 45 to 82 | 622, at a load average of up to 790 |
| The same, again | 0 | 9 to 10 | 51 to 57 | 6 |

The requests to other hospitals came after the deadline, and only added load. In the last two runs nobody missed the roster. Of the 622, 370 were refused at the start
of their upload as late, and the round closed without 252. Whether those had reached their bound was not checked.

## Costs

- A validator that stops within 10 s of a deadline holds a phase with any dropout until its silence timeout, because it may hold remote uploads.
- A workstation that stalls in its upload now holds the phase for `grace_period`. Before, the deadline dropped it.
- With a silent liar beside a busy one, the longest round at 100 Mbit/s takes 653 s, so it no longer fits one period. A default `submit_timeout` of 3 minutes would restore that.

## Other fixed times

| Value | Now |
|---|---|
| 1 s for a shard's verification | Plus its time at 50 MB/s |
| 30 s of margin for a receipt | 24 s, and two batches at the approved rate if that is slower than the measured one |
| 15.6 MB/s for each peer after its burst | At least 1/n of the receiver's approved rate |
| The overdue alert, a workstation's wait for the next round, and the runner's timeout | They include the longest H |
| "Credit at risk" for a downlink | It follows the approved rate. The old limit would have been 355 Mbit/s at 100 million parameters |

## The default `submit_timeout`

With a silent liar, the longest round at 100 Mbit/s became 653 s of the period's 600. The first answer was to leave that liar out of the check.
The default `submit_timeout` is instead 3 minutes, for 597 s. With a period, uploads end at its next multiple, so training keeps its time in any round that loses none.
