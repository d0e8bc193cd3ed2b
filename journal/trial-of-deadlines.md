# A model's trial of the deadlines and the remote chain

A model that had not written them tested [drained gateways](drained-gateways.md) and [the remote chain](remote-chain.md).

## A check-in was lost with its gateway

In 400 simulated schedules, workstations checked in at least 5 s before the deadline and up to f validators failed around it. Four lost check-ins,
after a link failure about 6 s before the deadline. The gateway reports that after up to 7.5 s, and the workstation leaves 3 s later.
By then the other gateways ignored remote check-ins, and the validators gave the failed one no time after the deadline, as they do in the uploads.

Both phases now have one rule. Taking a late check-in only from a hospital without a gateway was rejected: after a crash its workstations arrive before anybody misses it.
The cost is one roster that waits up to 10 s after a validator has failed in the last 20 s of check-in.

## An upload in the last seconds was late

The validators do not wait for a gateway that failed 20 s ago, and a workstation that had been training needed 3 s to find that out.
It now probes its own gateways 9, 6 and 3 s before the deadline, unless its upload has begun, and a failure opens the circuit breaker.
One probe is too few: a lost link shows only after 7.5 s, and a silent probe ends after 3 s. The selection of another gateway still takes up to about 0.7 s.
On real processes, with two validators of 60 workstations each paused from the start and uploads until 1 s before the deadline, two runs lost 0 and 11 before, and none after.
Waiting for the selection at the validators would slow every close while one of them is down.

## A healthy hospital on 3 Mbit/s missed its bound

`scenarios/very-slow-links.json` lost the same two workstations in 4 of 4 runs on real processes. The pacer starts at 900 Mbit/s. After the first batch its
estimate of the uplink was about 1 Mbit/s, the lowest that a sample can have, and the next batch took 30 s instead of 7.
With the model and the rates scaled to 10 and 30 Mbit/s, the estimate was right and nothing was lost, in one run each. The cause inside the sampler was not isolated.

| The pacer | Lost | `close_s` |
|---|---|---|
| Starts at 900 Mbit/s | 2, 2, 2, 2 | 45, 42, 39, 36 |
| Starts at the approved rate, if that is below the default | 0, 0 | 16, 16 |

The approved rate is no floor, because a hospital whose link is slower than approved would then fill its queue and delay its votes.

## Other results

[A second failure during remote uploads](bug-second-failure-in-remote-uploads.md) lost credit in two ways.
A liar's workstation that uploads slowly at an honest validator has that validator named for the hold. This was only read, and the manual now says so.

| Check | Result |
|---|---|
| 106 random runs on real processes: 4 to 13 validators, up to f of them killed, paused, silent, wiped or cut off, most near the upload deadline. Some had standbys that fail too, members, two mask layers, links of 3 to 30 Mbit/s, a period, hung workstations or a liar | The independent output checker passed 104, and `promisecheck` all of those that it saw. One failure is the slow link above. In the other, compilers saturated the cores, and five workstations first asked 3 s after the deadline |
| Among them, garbage from a hospital whose validator is down, in two mask layers | No honest hospital was guilty |
| 4 validators and 12 agents, with 7 pauses or kills of 4 to 32 s | All 96 credits of 8 rounds |
| After the first two fixes, 1,477 random simulated schedules with up to f failures around a deadline, a third on rated links | No credit lost |

The test of the stated close bound still had `grace_period` as its term G, and disagreed with the manual. No test covered the time of the last seal beside an upload that trickles.
Two overload tests allowed the whole bound of 19 s, and now allow 15 s and 13 s.
