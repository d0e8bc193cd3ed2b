# The critical path of the close, and floods

## Problem

On [60 machines](sixty-machine-runs.md) at 1 Gbit/s the close took 1.57 s: 0.19 s for the notices, 0.43 s until the secrets, 0.66 s
for unmasking and 0.25 s for the votes. With 19 silent or lying validators it took 3 to 4.5 s. The simulator and the promise check
test only the bound, which is far above either.

## Changes

| Change | Before | After |
|---|---|---|
| Recover the secrets from recovery messages as they arrive. Only the vote waits for their order | 0.95 to 1.27 s from the close, at 100 Mbit/s | 0.45 s |
| Decode the early shard sums before the close | 0.05 s at 100 Mbit/s, and 0.15 to 0.27 s at 1 Gbit/s, beside the recovery | 0 at 100 Mbit/s |
| Replace a sender whose announced sum lags the others | 1.16 s in a test; 3.1 s on 60 machines | Below 0.5 s in the test |
| A backup sender for each stripe, and no pause while a validator is silent | A slow validator expands 2 of 7 stripes in a test | 0 |
| After the result, wait for the sums in transit before downloading 40 MB | 2 downloads in a test | 0 |
| Start each broadcast at the next validator | | Not timed apart |

The first two rows are medians on 60 machines. The others have not been timed there.

These lost on paper:

- **Fetch a missing stripe from an announcer.** Its f+1 digests are complete only at the end, so the request adds a round trip.
- **The preceding validator as the backup.** With 19 silent neighbors, it would send 19 stripes or leave 18 without a sender.
- **Request substitutes before the close.** Early sums start 250 ms apart, so a third of the senders would count as silent.

## Floods

Downloads by clients were not paced, so f hospitals could fill an uplink and push the scheduler to its minimum rate. They now have
a class of weight 2. A peer also got one turn on each of two lanes: 19 had 0.49 of a link, and now have 0.32.

The rest stays in the bound, which is 451 s at 100 Mbit/s against a target of 270. A liar that did not sign an honest batch asks for
its shard exactly as the victim of a withholding gateway does, so no source can prefer the victim. A higher class for first requests
therefore gains nothing in the worst case. It would also need a lane to inherit the class of its queued messages, which gives a flood that class.

## The attack on separate machines

`close-bound` at a77d84d, with the review's change to the downlink's delay and added logging: 60 virtual machines of 2 cores,
100 Mbit/s, 40 ms, MTU 1,500. Times are from the upload deadline, in seconds, from the logs.

| Round | Closed | Median vote | Result |
|---|---|---|---|
| 1 | 11 | 105 | 124 |
| 2 | 11 | 95 | 116 |
| 3, with the flood | 11 | Stopped after 80 | |

The run reached its time limit, so it was neither merged nor checked. A victim repaired 19 heads in 98 s, which is 4 MB/s where the bound
assumes 11, and under the flood the rate fell to 1 MB/s. The probes took saturated cores for a queue. Changes 7 and 8 of
[the rate control](rate-control-traces.md) followed, and the attack has not run with them.
