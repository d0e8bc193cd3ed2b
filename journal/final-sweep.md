# 200,000 schedules, and 20,000 on protocol 5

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

13 schedules with `--stalls` failed. Early notices and abbreviated certificates were wrong guesses: a gateway that had caught up failed
its workstations' probes for seconds, so they checked in late or, in seed 103848, failed over to a faulty hospital. There were two causes.

1. A process that starts greets each peer with `Echo.IsHeard` false, and answers the peer's greeting with true. In the reverse order, false
   stayed until the next heartbeat, up to 2 s. The stalling validators send no echo, so one such link made the gateway not ready, and
   each restart of a peer could repeat it. Now a true echo overrides a false one for 500 ms. That can delay the detection of a one-way
   partition by one heartbeat, and a greeting that is more than 500 ms late still has the old effect. Ignoring a false echo only after a
   peer becomes reachable would miss a quick restart. Sequence numbers would be exact, but need a new field and an order across restarts.
2. A failed probe kept check-in open only while the gateway was catching up. Now every failed probe of an own workstation does, also at
   a light gateway. A gateway that can send but gets no echo can therefore cost the grace period in a round with a missing workstation.

| Fixes | Of the 13 seeds, fail |
|---|---|
| None | 13 |
| 1 alone | 0 |
| 2 alone | 1 (103848) |
| Both | 0 |

Each fix has a test in `node/readiness_test.go` that fails without it. With both, none of 6,100 schedules with `--stalls` failed: seeds
124500 to 125999 with 4 validators, 103400 to 103999 with 7, and 300000 to 301999 with both sizes.

## Updates without credit

In 11 coalition schedules, such as seed 108277 with 4 validators, the victim started with a state older than the trust period, and
a colluder sent it no heartbeat. It therefore dropped the ledger's messages for 5 s, as designed, while the others ran a check-in of
4 s with a grace period of 3 s. The bug was what followed: the ledger took the dropped messages for a slow network. Our first guess,
a fault in the fetch of payloads, was wrong.

| Version | The victim's first block | Failures of the 11 |
|---|---|---|
| aa8d687: the restart rule waits for a retransmission that has backed off | 5.8 to 6.7 s | 11 |
| Retransmit when the wait ends; a recovering peer answers with its own request | 5.8 to 8.2 s | 7 |
| **Also discard the unanswered pings**, which made each silent source cost 1 s instead of 0.2 s | 5.0 to 5.4 s | 1 |

Restarting the fetch of blocks as well gained nothing. Two tests in `catchup/returning_test.go` fail without these changes.

Still open:

- Seed 94897 with 7 validators. The victim is 515 blocks behind after its wait, and executes about 150 a second, because
  sources that withhold payloads keep getting a turn. It is not ready by the end of the grace period. The guarantees promise no
  credit then, but the oracle counts a returning validator as healthy. We left the oracle as it is, since it found this bug.
  A fetcher that remembers failed sources from one batch of blocks to the next should shorten such a catch-up.
- With the second version, two tests failed for reasons that the third does not remove. In `TestHealthyGatewaysCauseNoRemoteUpload` a
  workstation checked in at another gateway 81 ms after the cold start, and uploaded there. In `TestSplitBelowQuorumStallsAndResumes`
  a validator executed a block 2.5 s into the split, after a fetch from its own side. It had received no message from the other
  side later than 6 ms after the split, so the votes preceded it, but the test allows only 200 ms for that.

## Updates without a receipt

The messages "no receipt" and "no credit" did not separate the causes. Printing each term of `IsReady` at each status request did.
In all 31 such coalition schedules the own validator was not ready after the first start.

| Schedules | False term | Result |
|---|---|---|
| 18, such as 7378 and 109253 | `IsHeardByQuorum`, for up to 2 s, after a reordered greeting. The workstation failed over to a colluder, which withheld the batch | False for at most 20 ms since 472ac6e |
| 13, such as 51091 and 117339 | The ledger's readiness, for 2 to 9 s: the wait for later epochs | See the previous section |

A first fix ignored a negative echo only for 2 s after a peer became reachable. It missed a peer's restart, and was dropped for 472ac6e.
It also let 9 of the 13 pass by timing alone, with their ledgers still not ready for 6 s: a passing seed is no evidence of a fix.

**Open: 39964.** The colluders withhold their heartbeats, so a validator whose state is one trust period old waits 0.7 s for their epochs. Its
workstation fails over to a colluder meanwhile, and waits `grace_period` (10 s) there in a phase of 4 s. The wait protects against the keys of an ended
epoch, so it stays. Credit after such a failover is not promised, but the check counts that hospital as healthy. The check is unchanged.

**"verify a receipt"** (139195 and 49795) was an error of the simulated client. One operation learned of epoch 2 while the answer to another, with a
checkpoint of epoch 1, was pending. The real client verifies within its attempt and asks again; the simulated one failed the schedule. It now asks again
too, but only if the proof is valid in the epoch that its request stated. Both seeds take that path once, and pass.

## 20,000 new seeds on protocol 5

`tools/sweep.sh` had no schedule with `--studies`, `--policy` or `--relays`, and fixed seeds. It now crosses each kind of schedule with each feature,
and takes a first seed. The sections above used its earlier mix.

`tools/sweep.sh 0 1 60000001` ran once on aeef1ccb, with the seeds 60000001 to 60020000, which no earlier run had used. **None failed.**
It took 1.93 core-hours, and 14 minutes at the lowest priority on 32 cores with a load average of 110 to 280.

| Flag | Schedules | Core-seconds each |
|---|---|---|
| `--short` | 9,935 | 0.10 |
| `--coalition` | 2,556 | 0.60 |
| `--standbys` | 2,000 | 0.43 |
| `--stalls` | 1,000 | 0.83 |
| `--members` | 500 | 1.1 |
| `--growth` | 500 | 1.7 |
| None of these six | 3,509 | |
| `--links` | 3,400 | 0.29 |
| `--packed` | 3,300 | 0.31 |
| `--relays` | 2,860 | 0.32 |
| `--studies` | 369 | 4.0 |
| `--investigations` | 144 | 2.8 |
| `--policy differential`; `cohort`; `refusal`; `repeats` | 364; 260; 240; 260 | 1.2; 0.88; 1.1; 1.0 |
| `--validators` 4; 5; 6; 7 | 18,438; 340; 420; 740 | 0.29; 0.88; 0.31; 1.2 |
| `--validators` 10; 16; 22; 60 | 55; 4; 2; 1 | 2.9; 8.3; 12; 52 |

92% of the schedules have 4 validators and 2% have studies, which is the price of the CPU budget. Rehearsals with other seeds and mixes came first:

| Commit | Seeds within 20,000 from | Schedules | With `--studies` | Failures |
|---|---|---|---|---|
| 754a0629 | 52000001 | 6,740 | 232 | 0 |
| e4347f4b | 53000001 | 2,337 | 317 | 0 |
| afc3429c | 54000001 | 10,037 | 197 | 1: [restart loops kept an idle round open](bug-restart-loops-keep-an-idle-round-open.md) |
| f2d78107, with its fix | 55000001 | 9,963 | 172 | 0 |
| 50cc0d14 | 56000001 | 2,325 | 309 | 0 |
| 1823f092 | 57000001 | 2,374 | 341 | 0 |

The CPU time of a flag varied by a factor of 2 between these runs. `make test-upgrade` passed on aeef1ccb for all four releases.
