# Overload must not feed itself

All runs shared a 32-core machine with other work, at the load averages given. "One core" therefore means at most one.

## Lost credit

[Earlier runs](drained-gateways.md#overload) with 16 validators on one core had lost 6 and 622 credits. The same scenario
(130 workstations each, timeouts of 2 and 3 s) lost 153, 889 and then a whole round at a load average of 400. The workstations' log, split
by own and remote gateway and by time, showed three causes.

| Cause | Evidence |
|---|---|
| Starved workstations began after the deadline and were refused, although the gateways then held the phase for 11 to 127 s | 153 refusals by the own gateway in round 1, all within the hold |
| Each refusal made its workstation ask f+1 other validators, with a handshake for each | 2,969 refusals as late, and a round of 318 core-seconds instead of 79 |
| Drafts expired on the wall clock. After three expiries the gateway dropped the update and refused the workstation for good | 519 "no countersignature arrived", then 388 "failed verification 3 times" |

| Option | Verdict |
|---|---|
| Measure overload by late timers, as the view timeout does | With a thirtieth of a core, the median timer was 20 ms late, as on a busy healthy machine |
| Slow the whole node's clock | It would falsify the times in the log, and heartbeats must keep the peers' timeouts |
| Stretch the deadline by the starved time | On paper: every round with a dropout would wait longer on a loaded machine, although nobody is arriving |
| **A run clock from the kernel's run-queue times** | Chosen for the ledger, the gateway and the due phase. A timeout then fires once the backlog has drained, so retries use only spare time. No message can slow it |
| **Take late uploads while the phase is open anyway** | Chosen, for a starved gateway, and when f+1 validators are busy after the deadline |

**Wrong guess.** We expected the run clock to suffice. With it alone, a run lost 921 and 543 credits: the runner was starved far more than
the validators, which were idle while they waited. No gateway can measure that, so the second case of late uploads needs no measurement.
With both, a run lost 1 of 5,920. That workstation's circuit breaker was open, and six other validators refused it before its own gateway
had answered a probe. It now waits for that answer.

Late check-ins could use the last three slots within 2 s. The groups after the deadline now share the grace period.
