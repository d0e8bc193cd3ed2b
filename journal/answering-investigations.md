# Who answers an investigation, and from what

## Problem

A credited workstation that does not answer is kept off rosters. Programs for the first release know nothing of that, and some start
a new process for each round. With one round in 16 sampled, they would all stop earning.

## When the library answers

| Option | Why not, or why |
|---|---|
| A new call that programs must make | Every existing program becomes overdue |
| Inside `WaitForRound` or `CheckIn`, blocking | The computation and a consensus round trip delay every next roster, and a stalled relay costs the check-in |
| A request for the standing that stays open from the receipt on | One more connection for each workstation in every round, for 1 round in 16 |
| **A goroutine, started by a certified opening or result** | An uninvestigated round sends nothing more |

The check-in waits only after a refusal, and then tries once more. Behind a firewall, a refusal would otherwise be settled by waiting
for the roster, which the workstation has then missed.

Old entries stay valid, so a faulty validator can respond to an answer with the same question. The client counts that as the
validator's failure; without that rule it would recompute the answer for ever and never fail over.

## Where the update is

Memory alone fails the programs that restart. So the default is a directory beside the key file, with memory as the fallback if that is
read-only. A directory that the caller names has no fallback: `Mask` fails before any secret is used. The synced write of 20 MB costs
0.03 to 0.04 core-seconds, and 52 to 83 ms at load average 200.

The first version wrote the file in place, since a torn file's update is never uploaded. But a torn file cannot be told from a corrupt one, and
would have told the operator to enroll again. The write is now atomic.

## The runner

2,400 stored updates of 20 MB are 48 GB, so simulated workstations regenerate theirs through `Config.RegenerateUpdate`. That callback
wraps the computation, so the runner also limits the answers in progress there: 4 at full size, with 80 MB.

At first, answers started with the next opening and in any order. With 60 validators and 600 workstations on one shared machine, an
investigation then cost about 350 core-seconds, of which the workstations had 40, and stretched the next check-in from 4 s to as much as
18 s. Now they wait for the check-ins if one machine runs everything, and go hospital by hospital, so that relays certify them together.
The gain of that has not been measured on an idle machine.

It is not enough on a busy one. `skewed`, with 60 validators, 2,400 workstations and every round investigated, failed twice:

| Cores that the run got in round 2 | Its core-seconds | Its credits | Hospitals overdue for round 1 |
|---|---|---|---|
| 11 | 836 | 1,514 | 60 |
| 18 | 936 | 2,255 | 15 |

Round 1, without answers, took 337 core-seconds in the second run. Round 2 lasts about 42 s, which is 1,340 core-seconds on 32 idle cores.
With 12 hospitals, 350 workstations and the same faults, all hospitals were cleared 5.3 to 5.5 s after each result.

The library refuses an update above its budget, and has no hook for faults. The runner and the demo keep the slice that `MaskEncoded`
lends them and overwrite it before the upload, as a malicious program could.

## What turning investigations on found

With sampling on by default, a generated stall schedule stopped in the recovery of round 1. Two of its four validators restart every 2 to
4 s. After a restart, each waited 1 s before it asked for the lost shard sums, and only then began the same wait for the lost sketch
shards. Both waits now count from the close. The simulator had missed it because its investigated schedules had no repeated restarts;
now some do.
