# Failover and takeover on 60 machines

## Problem

In [the first runs on 60 machines](sixty-machine-runs.md), `full-size-silent` took 42 s and lost 7 credits, and the
standby scenarios took 12 to 17 s against a target of 7. The simulator has no page faults and few standbys, and neither it
nor the promise check bounds the time of a takeover.

We repeated the runs with a temporary build that logged each state change of a gateway, each fetch and each attempt. Unless
stated, figures are from single runs on 60 virtual machines of 8 cores, at 1 Gbit/s, 40 ms and MTU 60,000, with shortened
deadlines. Each column is another set of machines. The later two had the runner's checks, but not the separate output checker.

| `round_s` (`ingest_s`), rounds 1 and 2 | Before | With changes 1 and 2 | With 1 to 6, and a faster close |
|---|---|---|---|
| `standby-silent` | 14.3 (9.8), 13.6 (8.6) | 8.1 (4.7), 7.1 (3.2) | 6.6 (3.4), 6.5 (2.7) |
| `standby-liars` | 12.4 (6.8), 16.7 (9.7) | 9.8 (6.3), 10.0 (5.4) | 9.3 (4.9), 8.1 (3.8) |
| `full-size-silent` | 42.1 (36.8), 7 uncredited | 22.0 (17.3), all credited | Not run |

## The 42 s were one machine

All 7 uncredited workstations, and every queue timeout, belonged to hospital 6. It completed 31 uploads in about 31 s, or
160 Mbit/s, and was slow at each gateway that queued it. The same machine was the only one to report a slow gateway in both
standby runs, so it probably explains part of their first column too. Its link was not measured. Changes 1 and 2 do nothing without standbys.

On the next machines, 18 of the 19 hospitals had their last receipt within 13.4 s. One ran at about 470 Mbit/s and needed 17.3 s.

## Changes

The gains are read from the traces of the step concerned, since the changes were not timed in runs of their own.

| | Fault | Change | Gain |
|---|---|---|---|
| 1 | A fetcher keeps its source until that fails, and at the start the only connected one was the same for all standbys | A standby selects a remote source only with a quorum. It gives its own validator 1.3 s, with a retry | Largest egress from 985 and 486 MB to 241 and 266. `standby_model_s` from 3.1 and 2.4 to 0.9 and 0.5 |
| 2 | Standbys counted as hospitals in the work budgets, and the own standby had a remote peer's rate | Count hospitals; a quarter of a core inside the hospital | Not measured. No request waited for a budget afterwards |
| 3 | A standby reserved no memory for updates | The validator's reserve | In `standby-liars`, sealing to commitment from 0.3 s to under 0.1 s. Probably most of the 1.2 s in round 1 of `standby-silent` |
| 4 | Peers were in the order of first contact, so 27 of 57 payload requests went to one validator, and some timed out | A permutation for each node | Not isolated. Round 2 of `standby-silent` gained 0.5 s from this and 3 |
| 5 | In a first round, the median was the age of pending batches at the last heartbeat. Every healthy hospital that we read uploaded again, and a jump of the median split those with a stalled batch | A pending batch only raises a measured time. The threshold is one median, not 1.5, polled at an eighth of the batch's age | Split hospitals from 3 of 4 to none, each of which had cost 1.0 to 1.6 s |
| 6 | Dropouts of round 1 still preferred the lying validator in round 2 | A workstation that missed a round joins the spare's open batch | Last receipts of those hospitals from 4.2-5.4 s to 2.3-3.2 s |
| 7 | With slow sites, 7 of a hospital's 43 workstations moved to the standby 1.1 s into their upload, which only a late heartbeat explains. The other 36 had their receipts 7 to 9 s after them | The second attempt is withdrawn, once, if the heartbeats resume | Not timed. With a validator paused for 1.5 and 1.8 s, its standby dispersed nothing |

Change 6 lets a faulty standby attract a workstation that missed a round. One that was credited in the previous round does not ask.

## Guesses that lost, and what was not built

- **A backoff, token bucket or spool slot behind the last 1%.** No log shows one.
- **Work budgets as the cause of the tail.** No validator of the first runs logged an exceeded budget.
- **Letting the spare's claim set the preference,** with no second attempt. A faulty gateway would capture its hospital in every round.
- **Two gateways for each guest hospital.** 19 hospitals would need 38 of 41, and a slow uplink gains nothing.
- **No shards for validators that are not heard.** That would spare a slow site's downlink, but only while its silent validator still reads.
- **The first emulation of slow sites** gave an `ingest_s` of 13 s. The emulator sent uploads to the own standby over the slow link, which is fixed.

## What remains

`standby-liars` misses 7 s. A wrong batch is evident only once most others are finalized, 2.2 s after the roster. The upload takes
0.6 s, and the standby's dispersal 1.1 to 1.5 s against the usual 0.6, beside the liar's own traffic. The close takes 2.7 to 3.3 s.

| Scenario | 60 machines, before change 7 and the [spool's limits](update-spool.md#hundreds-of-writers) | 13 machines, afterwards; output checker passed |
|---|---|---|
| `standby-skewed-silent` | About 24 and 28 s by the logs; our time limit ended the merge. Pacing then still throttled a congested peer for many seconds | 15.7 and 15.8 s, with one hospital of 240 and four slow sites |
| `ten-times` | 45.2 s (3.2 + 27.0 + 15.0). Two slow machines lost 33 credits at a 24 s deadline | 16.0 s (0.9 + 13.4 + 1.7) |

`ten-times` will miss 25 s on these machines. Its unmasking alone took 5.7 s on the median one and about 10 s on the slowest.
