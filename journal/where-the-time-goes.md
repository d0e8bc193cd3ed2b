# Where the time goes

The tables for spread arrivals, and a later one for `ten-times`, are [with those runs](runs-with-spread-arrivals.md).

## Question

In a round at full size, when do half, 90% and all of the hospitals end each phase, what are their machines doing until then, and how far is that from the hardware's limit?
One machine cannot answer that: its 32 cores stand for 480 to 960, and the updates of `foundation` need 200 GB. The smallest set that gives each validator its own cores,
link and disk is one machine for each, with further machines for the members.

## Method

Each runner samples its machine every 100 ms: the cores' busy and stolen time, the bytes of the network interface, the busy time of each emulated link, and that of the disk.
A hospital's phase runs from its previous event to its own, and counts only until the time at which 90% of the hospitals have ended it.
The resources overlap. *Waiting* is what the busiest resource of each sample left unused.

All runs are on AMD EPYC virtual machines whose hosts other tenants share, and whose traffic passes tunnels that use their cores. Each passed the independent check and lost no credit.
Times are seconds from the round's opening. *Mean* is a hospital's mean time in the phase, to which the percentages refer. *Stolen* is the time that the hypervisor withheld from the cores.

## The first table, at 1b5e87cc

| Job | Took | Limit | Ratio | How the limit is counted |
|---|---|---|---|---|
| `foundation`, `cycle_s` | 180.6 s | 144 s | 1.25 | The 30 Mbit/s link carries 400 MB up (107 s) and the 140 MB aggregate down (37 s) |
| The same with `update_bits=15` | 115.0 s | 91 s | 1.27 | 200 MB up, and the same download |
| `full-size`, `round_s` | 8.1 s | 2.5 s | 3.2 | At 80 GB/s of masks for 8 cores: a hospital's 58 GB take 0.7 s, and a validator's third of the unmasking 1.0 s. 60 MB of shards take 0.5 s, and five commits 0.3 s |
| `six-hundred`, `round_s` | 91.6 s | 17 s | 5.3 | A machine's 520 GB of masks take 6.5 s, beside which the shards' 5.3 s fit. Unmasking takes 9.6 s, and 96 MB of ordered data with the commits 1.3 s |

`foundation` is a copy with one round, the three kills and no dropouts, on 49 machines, once for each setting. `full-size` has an upload deadline of 8 s on 60 machines of 8 cores:
its rounds took 10.0, 7.7, 8.1 and 8.5 s, and the table has the third. `six-hundred` is unchanged on 120 such machines: 72.2 and 91.6 s, and the table has the second.

| Job and phase | 50% | 90% | Last | Mean | Computing | Stolen | Sending | Receiving | Disk | Waiting | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **`foundation`** | | | | | | | | | | | | |
| Check-in | 0.4 | 0.9 | 2.4 | 0.4 | 35% | 22% | 4% | 1% | 4% | 44% | Round trips | A slower machine: 64% stolen |
| Upload, to the receipt | 92.9 | 126.7 | 133.0 | 85.4 | 25% | 11% | 61% | 10% | 6% | 27% | The 300 Mbit/s validators' downlinks | 30 Mbit/s links, 83 to 86% busy |
| Decode and unmask | 139.1 | 140.2 | 141.2 | 6.3 | 38% | 10% | 37% | 51% | 2% | 25% | Peers' shards and stripes | 300 Mbit/s links, 45 to 52% busy |
| Aggregate's download | 147.4 | 164.4 | 179.9 | 9.4 | 40% | 16% | 1% | 90% | 11% | 5% | | 30 Mbit/s links, 95 to 97% busy |
| **`foundation`, packed** | | | | | | | | | | | | |
| Upload, to the receipt | 42.4 | 63.8 | 68.5 | 41.4 | 26% | 21% | 62% | 10% | 8% | 23% | As above | 30 Mbit/s links, 84 to 92% busy |
| Decode and unmask | 71.2 | 74.0 | 74.3 | 3.7 | 40% | 5% | 30% | 58% | 3% | 21% | As above | 300 Mbit/s links, 61 to 66% busy |
| Aggregate's download | 82.5 | 97.6 | 114.1 | 9.4 | 41% | 23% | 1% | 87% | 10% | 5% | | 30 Mbit/s links, 94 to 96% busy |
| **`full-size`** | | | | | | | | | | | | |
| Check-in | 0.43 | 0.67 | 1.11 | 0.48 | 38% | 18% | 13% | 12% | 17% | 43% | Round trips | Slower machines: 39 to 63% stolen |
| Roster | 1.12 | 1.13 | 1.16 | 0.63 | 11% | 9% | 0% | 1% | 4% | 79% | The last check-in | |
| Upload, to the receipt | 3.03 | 3.87 | 5.43 | 1.69 | 55% | 16% | 29% | 25% | 11% | 18% | The commit | Slower machines: 44 to 60% stolen |
| Close, from the deadline at 9.17 | 9.34 | 9.35 | 9.38 | 0.17 | 14% | 14% | 4% | 3% | 2% | 71% | The commit | |
| Unmask | 10.70 | 10.73 | 11.00 | 1.27 | 77% | 9% | 5% | 6% | 1% | 14% | | The same machines |
| Result served | 10.89 | 10.89 | 11.79 | 0.03 | 31% | 14% | 1% | 1% | 27% | 54% | The checkpoint | One machine: 68% stolen |
| **`six-hundred`** | | | | | | | | | | | | |
| Check-in | 3.5 | 3.6 | 15.8 | 3.0 | 53% | 12% | 15% | 24% | 8% | 35% | The commit | Validators that lag, 28 to 63% stolen |
| Roster | 6.7 | 6.7 | 45.9 | 3.7 | 14% | 8% | 3% | 2% | 1% | 78% | The last check-in | Ten validators lag by 5 to 39 s. The last three: 23 to 36% stolen, and only 29 to 37% computing |
| Start of the uploads | 11.4 | 15.0 | 20.4 | 4.6 | 84% | 8% | 0% | 1% | 5% | 26% | | 360 workstations on 8 cores |
| Upload, to the receipt | 25.4 | 32.1 | 47.6 | 13.5 | 67% | 11% | 39% | 1% | 11% | 24% | The commit | Members' machines, 41 to 45% stolen |
| Close, from the deadline at 41.8 | 52.4 | 52.4 | 52.7 | | 7% | 6% | 3% | 0% | 2% | 86% | A lagging validator's gateway, which held the close for 10.4 s | |
| Unmask | 65.1 | 65.2 | 65.8 | 11.8 | 91% | 7% | 6% | 6% | 3% | 3% | | No tail |
| Model at a workstation | 67.1 | 67.7 | 91.5 | 1.5 | 48% | 19% | 1% | 50% | 13% | 25% | | One validator that never recorded the round: 50% stolen |

| A workstation's time to its receipt | Typical | 99th percentile |
|---|---|---|
| `foundation`; packed | 77.9; 32.7 s | 130.8; 65.5 s |
| `full-size` | 1.9 s | 4.3 s |
| `six-hundred` | 18.9 s | 30.3 s |

What follows from it:

- **`foundation` is within 1.3 times its limit, and its links are busy.** Only fewer bytes would help. The pacing leaves 15% of the slowest uplink for votes and check-ins.
- **`full-size` is its tail.** The median hospital's round takes 4.8 s, and the same three or four machines, which lose half of their cores, end each phase. The close may not leave
  out a hospital that is still sending, so their work can only shrink. Unmasking is the largest busy phase.
- **`six-hundred` is busy in the unmasking and in the simulated workstations, and loses 35 s to validators that lag.** Those had idle cores and links, so something serial binds them.

## The second table

Question: with the [lagging validators](late-validators.md) and the [congested uploads](bug-uploads-congest-the-local-network.md) fixed, and with studies in the code, what binds `six-hundred` and `ten-times`?
The first fault showed only where some machines are slower than others, and the second scenario needs 480 GB of updates.

The runs are of 02933932, once each, on another set of machines. **These were less contended:** the worst lost 100 to 120 core-seconds of a `six-hundred` round, against 290 to 305,
and the unchanged unmasking took 6.2 s instead of 11.8. So only the loss of the 35 s of lagging validators belongs to the fix. The limits below use these cores' 18 GB/s, as that phase measured.

| Job | `round_s` of each round | Limit | Ratio | How the limit is counted |
|---|---|---|---|---|
| `full-size`, deadline of 8 s | 11.3, 6.2, **6.1**, 6.0 | 1.8 s | 3.4 | Masks 0.4, shards 0.5, unmasking 0.6, commits 0.3 |
| `standby-silent` | **6.5**, 5.2 | 3.3 s | 2.0 | The same, and 1.5 s to detect the silence |
| `six-hundred` | 33.5, **28.4** | 13 s | 2.2 | Shards 5.3, beside which the masks' 3.6 fit. Unmasking 6.2, and ordered data with the commits 1.3 |
| `ten-times`, workstations on a second machine | 107.1, **107.4** | 27 s | 4.0 | 7.6 GB over that link, which carried at most about 3 Gbit/s, take 20 s. Unmasking 6.2, and the rest 1 |

**`ten-times` failed its check:** 5 of 45,622 updates behind healthy validators were late and lost their credit. The others passed. The phases are of the rounds in bold.

| Job and phase | 50% | 90% | Last | Mean | Computing | Stolen | Sending | Receiving | Disk | Waiting | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **`full-size`** | | | | | | | | | | | | |
| Check-in | 0.39 | 0.47 | 1.09 | 0.41 | 39% | 13% | 14% | 14% | 15% | 48% | Round trips | Slower machines: 47 to 62% stolen |
| Upload, to the receipt | 2.43 | 2.79 | 4.78 | 1.25 | 53% | 10% | 39% | 36% | 10% | 18% | The commit | One of them: 50% stolen. The next ended at 3.2 |
| Unmask, after the deadline at 8.98 | 10.04 | 10.05 | 10.13 | 0.80 | 72% | 7% | 8% | 8% | 2% | 22% | Peers' stripes | No tail |
| **`standby-silent`** | | | | | | | | | | | | |
| Upload, to the receipt | 3.67 | 4.57 | 4.75 | 2.29 | 34% | 9% | 17% | 16% | 5% | 47% | The detection of silence | A fault, on machines with 23 to 39% stolen |
| **`six-hundred`** | | | | | | | | | | | | |
| Check-in | 2.7 | 2.9 | 3.1 | 2.4 | 51% | 8% | 24% | 29% | 9% | 39% | The commit | More work: 134 to 170 workstations |
| Start of the uploads | 7.1 | 9.5 | 11.9 | 3.9 | 84% | 5% | 0% | 2% | 6% | 26% | | 360 workstations on 8 cores |
| Upload, to the receipt | 16.2 | 18.2 | 20.8 | 8.1 | 57% | 7% | 75% | 1% | 17% | 16% | | Members' machines, 39% stolen |
| Recovery, after the deadline at 38.1 | 39.1 | 39.3 | 39.9 | 0.7 | 48% | 11% | 55% | 53% | 2% | 20% | The commit | 38 to 53% stolen |
| Unmask | 45.4 | 45.4 | 45.4 | 6.2 | 95% | 2% | 3% | 3% | 2% | 4% | | No tail |
| Aggregate at the gateways | 46.9 | 47.0 | 47.4 | 1.0 | 48% | 9% | 1% | 65% | 11% | 20% | | 38% stolen |
| **`ten-times`**, on the workstations' machines | | | | | | | | | | | | |
| Upload, to the receipt | 50.2 | 63.5 | 75.2 | 39.2 | 21% | 6% | 2.1 Gbit/s | 0% | 0% | 22% | Stalled connections | Lost packets: about 12 GB were sent for 7.6 |

| A workstation's time to its receipt | Typical | 99th percentile |
|---|---|---|
| `full-size` | 1.5 s | 3.8 s |
| `standby-silent` | 2.3 s | 3.4 s |
| `six-hundred` | 13.3 s | 16.9 s |
| `ten-times` | 23.7 s | 53.1 s |

The percentages of 100 ms samples are uneven where the runner itself is starved, so computing and waiting add up to 110% at the start of the uploads.

## What stands in the way

| Job | Obstacle | Measurement |
|---|---|---|
| `foundation` | The slowest link | It is 83 to 97% busy in both directions |
| `full-size` | One machine that loses half of its cores. Its updates exist nowhere else, so nobody can repeat its work | The median hospital's round takes 3.7 s, and one machine adds 2.0 s to the uploads and 0.5 s to the check-in |
| `six-hundred` | [Unmasking needs f+1 expansions](unmasking-bound.md). Nine members share each machine's 8 cores and 1 Gbit/s, which real ones do not | 95% computing for 6.2 s. The members' machines compute for 3.9 s and then send 75% of the time: nine batches of 60 MB are 4.3 s on that link |
| `ten-times` | A lossy, saturated local link still makes workstations repeat uploads | See the table. Validators on 20 machines did not answer the runner for 1 to 7 s |

A copy of `ten-times` with 7 hospitals, at 28fec7ef, took 41 s and lost no credit. One of its links delivered 8.1 GB in 37 s, or 1.75 Gbit/s, with 80,000 retransmitted segments, so the tunnel
loses much of what TCP sends, and the limit above is too low: at that rate it is 42 s. Its 2,800 workstations logged 410 failed attempts.
