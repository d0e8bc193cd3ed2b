# 600 hospitals and 24,000 workstations

## On one machine

Both attempts had a model of 10,000 parameters, on 32 cores that other runs shared.

| Validators | Result |
|---|---|
| 7 | The processes were ready after 3.5 minutes, and the check-in took 234 s. The run was stopped at 62 GB |
| 60 | Some members were not ready after 3 minutes. Connections ended for 10 s of silence and were dialed again: one validator logged 2,677 connections of 599 peers |

Alone, each part is cheap. A member starts in 0.3 core-seconds, and then holds 240 connections, 61 MB and 0.8% of a core. A simulated workstation's check-in
took 16 core-ms, of which a fifth was TLS, and a twentieth was copying the list of all gateways. That copy is gone.

## Question

Do `six-hundred` and `six-hundred-faulty` complete with every credit once each validator has its own machine, and what binds them and `ten-times`?
And what do the failures of 19 validators cost on 60 machines, whose links and cores one machine cannot stand for?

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

See [Uploads congest the hospital's local network](bug-uploads-congest-the-local-network.md), which is open.
