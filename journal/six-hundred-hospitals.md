# 600 hospitals and 24,000 workstations

## On one machine

Both attempts had a model of 10,000 parameters, on 32 cores that other runs shared.

| Validators | Result |
|---|---|
| 7 | The processes were ready after 3.5 minutes, and the check-in took 234 s. The run was stopped at 62 GB |
| 60 | Some members were not ready after 3 minutes. Connections ended for 10 s of silence and were dialed again: one validator logged 2,677 connections of 599 peers |

Alone, each part is cheap. A member starts in 0.3 core-seconds, and then holds 240 connections, 61 MB and 0.8% of a core. A simulated workstation's check-in
took 16 core-ms, of which a fifth was TLS, and a twentieth was copying the list of all gateways. That copy is gone.

### The first complete run

Three further attempts had 32 idle AMD EPYC cores and 128 GB, one round, and deadlines of 2 to 3 minutes.

| Build | `timeout_factor` | Result |
|---|---|---|
| fae18a4f, with the [fix for late validators](late-validators.md) | 1 | Under 800 check-ins at the validators that still answered after 4 minutes. The host withheld 40% of the cores, so this is no baseline for the next row |
| 32a9e2ee, whose starved validators [say so to their peers](overload-feedback.md#members) | 1 | All 24,000 on the roster after 136 s, and 11,400 credited 5 minutes later. All cores were busy throughout |
| 2a3a4b17, with the backoff of probes | 4 | **Published with all 22,793 credits, and passed the independent check.** Check-in 57 s + ingest 86 + close 24 = 167 s |

That round used 5,380 core-seconds, which is 168 s of the machine: 1,420 in the runner, up to 39 in a validator, and about 3.3 in a member. Free memory fell to 9 GB while 24,000 workstations held their rosters.

**Heartbeats bind at factor 1.** While the round waited for its deadline, the processes used 4.7 cores at a quarter of the heartbeats' rate, so up to 19 at the full rate.
Each of the 32,400 pairs of a member and a validator exchanges two heartbeats and two acknowledgements every 2 s. On separate machines that is a few percent of a core for each process.

## Question

Do `six-hundred` and `six-hundred-faulty` complete with every credit once each validator has its own machine, and what binds them and `ten-times`?
And what do the failures of 19 validators cost on 60 machines, whose links and cores one machine cannot stand for?

## Runs on 60 and 120 machines

f877d766 on virtual machines of 8 cores, 1 Gbit/s, 40 ms and MTU 60,000, one run each. Sixty ran the validators with their own workstations, and 60 more the 540 members with theirs.
**The hosts were contended:** in each round the worst machine lost 22 to 475 core-seconds to the hypervisor, and 1aee754 took twice the 3.3 s that 275925f once had.
Every finished run passed the independent check and lost no credit.

| Scenario | Upload deadline, s | Check-in + ingest + close = `round_s` | `median_round_s` | Busiest validator, core-s | Target |
|---|---|---|---|---|---|
| `six-hundred` | 35, unchanged | 7.6 + 47.5 + 27.8 = 82.9; 11.0 + 44.5 + 48.9 = 104.4 | 49.8; 56.1 | 136; 184 | 25 |
| `six-hundred-faulty` | 50, unchanged | 7.2 + 67.2 + 34.4 = 108.8 | 59.5 | 179 | |
| `ten-times`, workstations on a second machine | 25 | Not finished. Round 1's uploads took 111 s | | | 16 |
| `standby-silent` | 12 | 10.3 + 4.6 + 5.6 = 20.5; 1.1 + 3.4 + 2.9 = 7.4 | 18.6; 6.5 | 19; 18 | 5 |
| `full-size-silent`, whose faults are in round 2 | 30 | 8.8 + 3.7 + 2.0 = 14.4; 0.9 + 12.3 + 2.5 = 15.7 | 12.6; 5.8 | 18; 22 | 17 |

What binds `six-hundred`:

- **The members' machines.** Each simulated 360 workstations and 9 gateways, which is about 150 core-seconds on 8 contended cores. The median receipt took 18 to 21 s, and the last one 45 to 48 s.
  The time from the deadline to the last receipt, 9 to 12 s, counts in both the ingest and the close.
- **Unmasking,** which took 11 to 14 s. It is 59% of a validator's CPU time: 77 core-seconds a round, at about 10 GB/s a core. On 8 cores of these machines its roofline is 9.6 s.
  With the shards' 5.3 s on the link and a check-in of 3 s, 25 s needs faster cores, or fewer than f+1 unmaskers for each stripe.
- **Late validators,** which added 25 s to the second close. See below.

In `standby-silent`, the failure came 0.5 s into round 1, whose close waited 3.3 s for the silent gateways because of the short deadline. Its check-in is explained below.

`full-size` with an upload deadline of 6 s, alternating on the same 60 machines:

| | 1aee754 | f877d766 |
|---|---|---|
| `round_s` of round 1 | 7.7; 6.5; 16.8 | 13.9; 10.1; 16.1 |
| Round 2 | 6.8; 6.3; 7.0 | 7.1; 7.6; 8.2 |
| Its median receipt, s | 1.72; 1.84; 1.77 | 1.81; 1.85; 1.87 |
| Its busiest validator, core-s | 11.1; 11.7; 11.0 | 12.2; 12.9; 13.2 |
| Its workstations, core-s | 323; 329; 318 | 363; 372; 376 |

The median of round 2 is 12% longer, and the workstations and the busiest validator use 15 and 16% more CPU time. The connectivity rule adds up to 27% to the masks, which fits
those figures, but no run isolated it. Round 1 follows the stolen time of the worst machine.

## Late validators, check-in and uploads on f877d766

### Validators that fell 60 s behind

In round 2 of `six-hundred`, 14 validators got the roster over 30 s late or never recorded it. Stolen time does not explain that: validators 4, 5 and 16 lost only
14 to 34 core-seconds. From the round's start their machines used over one core without a pause, sent almost nothing, and validator 4 counted most peers as silent.
That is a saturated event loop, and not a slow fetch.

While a payload or block was missing, each event looked it up on disk again, once for each incomplete block. Such a miss reads the neighboring records from the file
each time: Pebble subtracts its 16 MB memtable from the 8 MB block cache, so nothing is cached. Validator 1, which kept up, spent 0.39 s on these lookups, partly in reading index blocks.
Beside a record of 2.3 MB, the size of a list of 24,000 workstations, a miss took 1.7 ms (`BenchmarkAbsentRecord`, loaded machine). Then 600 messages a second fill the loop,
and the missing data waits behind them. Which record is the neighbor depends on each validator's flushes, which would explain why only some fell behind.

A miss now postpones the next lookup for that block by 1 s. In `TestMissingDataIsNotLookedUpOnDiskInEachEvent`, 1,000 events made 1,000 lookups, and now make at most one.
**No late validator was profiled, and the scenario has not run since**, so this cause is inferred. The cache is unchanged: all reads of validator 1 took 0.3% of its CPU time.

### What check-in and the ordered bytes consist of

Of the 7.5 and 11.0 s of check-in, 5.8 and 7.8 s were the wait for hospital 39, whose machine lost 279 and 331 core-seconds in those rounds. Validator 1 spent about 2 core-seconds
on opening 24,000 check-ins' shares, and 1.5 on signatures, outside the event loop.

| Part of the 97 MB, by calculation | MB |
|---|---|
| 60 recovery messages of 24,000 shares of 32 bytes | 46 |
| 24,000 check-ins, each with 40 commitments of 32 bytes | 33 |
| The remainder: acknowledgements of 600 groups, and certificates of 635 batches | 18 |

Twenty correct recovery messages would suffice, but all validators send theirs at the same moment, and holding some back would cost a timeout after failures. Nothing was changed.

### Round 1's check-in with 60 hospitals

The two view changes are no fault and replace no leader. The restart rule skips two views at each start of the whole consortium (`Rules.FinishRecovery`), and the report charges them to round 1.
The runs of 1aee754 have them too, also those with a check-in of 1.9 s.

In three runs, all but 0.4 s of the check-in (6.5, 4.2 and 8.6 s) was the wait for one hospital, each time on the machine with the most stolen time. During that wait the hypervisor took
5 or more of its 8 cores, the kernel most of the rest, and its free memory did not change. Why the hypervisor takes more in round 1 is not known.

### Uploads of `ten-times`

See [Uploads congest the hospital's local network](bug-uploads-congest-the-local-network.md). The late validators had [another cause](late-validators.md) too.
