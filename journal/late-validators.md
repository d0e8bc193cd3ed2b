# Validators that stay behind

## Problem

In `six-hundred`, ten validators got the roster 5 to 39 s late, and one never ended the round ([the table](where-the-time-goes.md)). They used about one core more than the others,
and the last ones recovered just when the uploads ended. An [earlier fix](six-hundred-hospitals.md#validators-that-fell-60-s-behind), for lookups on the disk, had been inferred without a profile.

## Reproduction

On one machine every process is slow, so none lags. A pause of 12 s did not show it either. A patch therefore made three event loops sleep 3, 6 and 12 times as long as each event took,
in a round of 40 validators, 360 members and 4,800 workstations. The slowest was still in check-in 215 s after the others had ended the round.

| Its event loop | |
|---|---|
| Time in the urgent class | About 90%, while 1,360 messages of the payload lane waited |
| `fetchPayloads` | 77% of all time |
| Of that, the search for each peer among all hospitals | 54% |

A pass listed the sources of each missing part, and asked for each peer whether it is a light gateway. At full size that is 60 parts, 600 peers and 600 hospitals, every 25 ms and after each answer.
It runs in the urgent class, which gave the payload lane one event in 99. The missing data thus waited behind the work that its absence caused.

## Changes

- A pass lists the peers once, and the sources once for each block. It takes at most a tenth of the loop's time.
- After 10 ms of urgent events, the other classes get up to 5 ms. That bounds this kind of fault, whatever makes urgent events slow. A flood on another lane delays consensus by a half, and by the last event of each turn.

| Build, one run each at load averages of 60 to 580 | The slowest validator's end of the round, after the median's |
|---|---|
| Before | Over 200 s |
| The first change alone | 0.2 s. Its hospital's receipts were 7.5 s late |
| Both | 4.5 s. Its receipts were 9.1 s late |

So the first change is the gain. The second shows none in these runs, and is kept for the kind: in its test, payloads beside a saturating urgent event take 0.3 s, for 32 s by calculation before.

## Review

A model reviewed both changes and the [run clock](overload-feedback.md), and found no fault. These runs of 7 validators, 140 workstations and 1,000,000 parameters on 8 cores lost no credit:

| Fault | Result |
|---|---|
| One validator shares a core with 30 busy loops for 8 rounds | Rounds of 4.8 to 7.3 s, against 1.5 s |
| One is paused for 12 s in check-in, or for 20 s in the uploads | That phase takes 6.3 or 4.4 s |
| Two are paused for 3 s at the close | Closes of 0.7 to 1.2 s, against 0.2 s |
