# Failover as a state machine

This supersedes the selection rules of [workstation-failover.md](workstation-failover.md). Its rules for refusals and
those of [overdue-batches.md](overdue-batches.md) still hold.

## Problem

- The client's failover was spread over goroutines, timers and two mutexes, with 23 tuning constants. The simulator
  could not run it and had its own 25 lines, which accepted the first refusal of any validator. So no seeded test joined
  the client's rules with the gateway's.
- The promise check once saw a saturated machine open 47,000 connections, and the fix had no test. With one, the
  amplification turned out to be still there: each failed attempt repeated the search, for 169 dials in a minute of overload.
  The simulator had no probes, and the promise check records no dials.
- Behind a firewall that drops packets, a submission resumed up to 5.7 s after the own validator returned, because
  a search waited for all its probes before it retried any. No promise bounds that time, so neither check saw it.

## Design

`internal/client/failover` takes events and times, and returns the probes and attempts to start. `workstation` and the
simulator only perform them.

| Mechanism | Rule |
|---|---|
| Hedged probe | A probe that fails or takes 150 ms is followed by two more, along the shared order. The first ready gateway is used once each earlier one has failed or has had 450 ms longer. A gateway is probed once in a search, and stays ready until it is used |
| Circuit breaker | It opens at a timeout and closes at any other verdict. While it is open the gateway is probed first, and delays a selection by 150 ms at most |
| Backoff | 150 ms, doubling to 2 s, less up to half as jitter. Each local gateway has its own, and all remote ones share one once n−q+1 have failed |

A topology has a list of *local* gateways, which precede all others; the one that served last comes first. Today they
are the bootstrap peer and the own validator, and a standby gateway is one more element. Only a validator's refusal counts
toward f+1, and a batch is exclusive only against other hospitals.

## Constants: 23 before, 11 after

| Before | After |
|---|---|
| `probeInterval`, `probeGracePeriod`, `minBackoff` | `hedgeDelay` |
| `minStrictWait`, `strictWaitFactor` | `orderTimeout`, added to the ready gateway's probe time. Reads use the same selection as uploads |
| `maxBackoff`, `ownRetryDelay`, `maxOwnDoublings`, `retryDelayStep` | `maxBackoff` |
| `minStallTimeout`, `probeTimeoutFactor` | `MinStallTimeout`. Nothing waits for a probe past the silence timeout, so its own timeout can be long |
| `minBatchTimeout`, `overdueFactor`, `fastLinkBytesPerSecond`, `uploadLeadTime`, `dispersalFactor`, `maxCountersignCount` | The same six. They keep the promise of credit on a slow link, and the measured gain against liars |
| `witnessIntervalDivisor`, `maxWitnessCount` | `pollIntervalDivisor`. A silent status source now costs 25% of the elapsed time, as a lying one already did |
| `concurrentRefusalCount` | None: one concurrent attempt for each refusal gives the same 1, 1, 2, 4, 8, 4 |
| `maxStallDoublings` | None: the doubling saturates |
| `guestIdleTimeout` | None: the one remote connection closes when another gateway serves |
| `minReceiptWithin` | None: a gateway that states 0 causes one more upload, as it could by refusing |

Both counts leave out the silence timeout, the margin of 1.5 on an own batch, and the cap on a stated time, which are unchanged.
`internal/testing/mutation/failover_bugs_test.go` removes the rules one at a time, and each removal fails a test on a simulated clock.

## Results

All on the simulated clock of package `workstation`, with 60 validators and 10 ms for each call. The first table adds
150 ms to a dial of another hospital, and has the time from the start of a submission to its receipt, with the dials.

| Faulty at the start of the order | Silent, before | Silent, after | Dead, before | Dead, after |
|---|---|---|---|---|
| 1 | 3.20 s, 7 | 3.20 s, 7 | 0.21 s, 7 | 0.21 s, 8 |
| 2 | 3.65 s, 7 | 3.65 s, 7 | 0.21 s, 7 | 0.21 s, 8 |
| 3 | 3.65 s, 15 | 3.65 s, 15 | 0.36 s, 15 | 0.36 s, 16 |
| 4 | 3.80 s, 15 | 3.80 s, 15 | 0.36 s, 7 | 0.36 s, 16 |
| 8 | 3.95 s, 21 | 3.95 s, 22 | 0.52 s, 21 | 0.51 s, 24 |
| 19 | 4.10 s, 21 | 4.10 s, 22 | 0.67 s, 21 | 0.66 s, 24 |

| | Before | After |
|---|---|---|
| Dials and probes in a minute of slow probes and missed heartbeats (one run) | 169 and 169 | 40 and 28 |
| Longest delay after the own validator returns, behind a firewall (360 runs) | 5.7 s | 1.8 s |
| Probes in a 2-minute outage of dead validators (one run) | 144 | 184 |

The last row is the price of the second: jitter now only shortens a backoff. `full-size-silent` was not repeated on 60 machines.

## What failed, and what was not built

- **Hedging only after a slow probe.** Dead validators were then probed in turn, and 19 cost 0.65 s against 0.49 s. Leaving
  out those with an open circuit breaker cost one more delay with 3 and with 19 silent ones. Now all three kinds count alike.
- **One constant for the hedge and the turn.** At 500 ms, three silent validators would cost 0.35 s more, by arithmetic.
- **Preferring the remote gateway that served last.** A hospital that was split at its check-in would stay split for the
  upload, and its workstations would not return to their own validator, behind which alone credit is promised.
- **Expiring a ready verdict.** That is the amplification again. Without it, a gateway that falls silent after its probe
  costs one silence timeout, and local gateways are retried between such attempts.

## In the simulator

Generated schedules keep their stall timeouts of 1 or 3 s, so that gateways race, but a stalled attempt now stays open and
a refusal needs f+1 validators or the round's result. Workstations that are promised a credit still reach only their own
gateway, since a failover could hide its faults. `Schedule.UsesClientTimeouts` lifts both. 665 schedules without it and 300
with it found no violation. The simulated client opens a connection for each probe and attempt, so connection reuse is tested only in `workstation`.

## Two rules instead of six detectors

On 60 machines, a hospital with 25 Mbit/s among faster ones lost all its credit. Its batch needed 15 s, three times the
median, so its workstations called it overdue and pushed 760 MB through the same link. Every detector that compares a
gateway with the others has that fault, because an honest slow link and a liar look alike to a workstation.

The median batch time, staggered uploads, exclusive batches, the standby's hedge, the return in every 8th round and the
timeout of the guest queue are deleted. What replaces them:

- **The gateway judges itself.** Each heartbeat between validators echoes whether the recipient is heard. Without q such
  echoes, or with a batch that too few accept, the gateway's heartbeats to workstations say so, which counts as silence. That
  covers isolation and a gateway that cannot send. The echo also has the gateway's used slots, of which it believes the
  count that f+1 state, so a restart forgets nothing.
- **One deadline** at three quarters of the remaining phase covers a liar. The price is that a gateway that lies in its
  heartbeats delays its own hospital that long, instead of about 10 s.
- **Three gateways for a hospital without its own.** One slow path or one shared gateway then leaves no link idle. Three is
  the most for which f hospitals fit into two guest chains at each of 2f+1 validators.

The design asked for progress that f+1 validators confirm to the workstation. Workstations may reach only their own
hospital, so they take that from the gateway, and the deadline bounds a false claim.

What failed: returning to an own gateway whenever it passes a probe. Under an overload that delays heartbeats, a minute
took 44 dials against the limit of 41. After two failed attempts, an own gateway is now probed only while no other serves.

Tests whose expectations follow the new rules: a workstation is back at its validator right after a 3 s outage (4 standby
batches instead of 7), uses the standby only in the 4 of 6 rounds in which the validator lies, and a straggler that finds
the link idle gets its own batch. The receipt counts of those tests are unchanged.
