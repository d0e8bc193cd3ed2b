# A test that hung, and a member's memory

## `TestValidatorThatMissedItsReplacementDeletesItsSecrets`

It had [hung once and timed out once](unexplained-observations.md). At 64df11fd it passed 60 of 60 runs, two at a time on two shared cores at a load average of 120 to 160. The slowest took 27 s of the 240 s allowed.
An earlier series passed 11 runs and then failed 29 at once, because its script was updated under the old binary. The hang is not reproduced.

## A member's 2.8 GB with 100 million parameters

A member with 6 workstations beside 4 validators had a heap profile taken after a collection each second, on a fast link.

| Time | Live heap | Of it |
|---|---|---|
| The start | 2,277 MiB | 1,890 MiB while the reserve is faulted in, and the genesis model's 381 MiB |
| The largest in two rounds | 1,157 MiB | Two sums of 381 MiB, and the shards |

Its resident peak was 2.42 GB, and 1.33 GB in the second round. So the peak is the reserve, which is touched on purpose, and not live data.
[It shrinks with a link below 100 Mbit/s](foundation-runs.md). A member beside 31 validators was not profiled.

## 600 hospitals on one machine

They need `--timeout-factor 4`, because [the heartbeats of 32,400 pairs](six-hundred-hospitals.md#the-first-complete-run) take up to 19 of its 32 cores. On separate machines they need no factor. This was not run again.
