# 200,000 schedules

`tools/sweep.sh` ran on aa8d687, on 20 machines of 8 cores, for about 24 core-hours. One shard was cut off near its end, so between
190,001 and 200,000 schedules ran. 51 failed. None had a fork, a wrong sum, a double credit or an exposed update.

## Panics and slow closes

**Two panics** (seeds 101436 and 30431). The statistics kept the index of the leader that a validator was waiting for, and only
a block cleared it. After a snapshot of a smaller committee, the next block indexed the new hospitals with it: a crash, or the wrong
hospital's name. Opening a round now discards the wait (`TestSnapshotDiscardsWaitForLeaderOfEarlierCommittee`). A model review of
the indexing of hospitals, workstations and committee keys found no other index that outlives its committee.

**Three slow closes** (113000, 57689 and 68263). A repair lost its requests or answers in a long one-way partition. The `Fetcher`
took them for late and backed off to 16 s, and each answer after the partition restarted that interval for the other sources.
It now keeps the first interval of 2 s for a source that the heartbeats show as unreachable, for shards, sums and stripes.
The three rounds end 4.2, 2.7 and 2.8 s after their partitions; before, none had ended after 22 s.
`TestFetchResumesWithoutBackoffAfterPartition` requires 3 s, and took 8.3 to 9.0 s without the change.

Removing the backoff was not tried again ([fetching.md](fetching.md): 317 shards for 30). It still applies to losses that
the heartbeats do not show, such as a partition shorter than their 5 s timeout, and to the fetches of the ledger and of catch-up.

## Check-ins after a stall

## Updates without credit

## Updates without a receipt
