# The figures of protocol 5

This was the manual's page on performance at 472dff7. [Today's page](../docs/performance.md) has only what was measured with protocol 6, so the other scenarios' last figures and targets are here.

`round_s` is the protocol's time in a round, without the idle wait for its deadlines, and `cycle_s` adds the download of the next model ([benchmarks.md](../docs/benchmarks.md)).
The runner submits integers, so both exclude the encoding. Bold figures miss their target. Figures are of commit aeef1cc unless they name another, and [the journal](protocol-5-final-runs.md) has its runs.

## 100 million parameters

`foundation` has 120 hospitals, of which 31 validate, and 500 workstations. Links range from 30 Mbit/s to 1 Gbit/s, and three validators die during the uploads.
A copy with one round and no dropouts ran on 49 virtual machines of 6 or 8 cores, once for each setting.

| Setting | `cycle_s` | Target | Check-in + ingest + close + download | A validator's memory | A member's |
|---|---|---|---|---|---|
| `update_bits=15` | 126 s | 180 s | 10 + 70 + 8 + 38 | 2.2 GB | 1.4 GB |
| Default | 186 s | 300 s | 3 + 134 + 9 + 40 | 4.3 GB | 2.4 GB |

The 30 Mbit/s link binds both ways. A central server needs 213 s to move one float32 copy each way over it.
The scenario's aggregate compresses to about 10 bits a parameter. A trained model's needs about 13, which adds about 12 s by calculation.

## One machine

The machine has 32 idle AMD EPYC cores, and links are emulated. These are the median and range of `round_s` in three runs, which alternated with the release:

| Scenario | Measured | Release 1aee754 | Target |
|---|---|---|---|
| `large-model-links` | 45 s (44 to 46) | 66 s (59 to 94) | 50 s |
| `full-count` | 7.9 s (6.9 to 10.1) | 7.5 s (6.9 to 9.9) | |

Each of these is the worst round of one run, or the range of that in three runs:

| Scenario | Figure | Measured | Target |
|---|---|---|---|
| `silent-links`; `silent-links-standby` | `round_s` | 10.8; 4.3 s | 13; 6 s |
| The latter with the standbys' heap setting of a [workstation](../docs/standby.md), on 16 cores at f82fbae | `round_s` | 4.0 to 4.2 s | 6 s |
| `members-count` | Batches; a validator's core-seconds | 305; **6.0** | 360; 4.5 |
| `large-model-links`; `uneven-links`; `members-bytes`, with `update_bits=15` at c7a07a6 | `round_s` | 25 to 26; 6.1; 25 to 26 s | 30; 13; 35 s |
| `large-model-memory` likewise, with an upload deadline of 25 s | A validator's memory; `close_s` | **2.2 to 2.7 GB; 3.8 to 5.6 s** | 2 GB; 4 s |
| `six-hundred` with 10,000 parameters, deadlines of 180 and 150 s and `--timeout-factor 4`, at 2a3a4b1 | `round_s`; a validator's core-seconds and memory | 167 s; 39; 0.8 GB | Every credit |
| `full-count` with 31 validators and no dropouts, at f82fbae | CPU time on 8 cores over that on 32 | 0.90 to 1.13 | 1.3 |
| `floods`, at f82fbae | `round_s` with the flood over that without | **5.3**, since the flooders [hold check-in](../docs/known-issues.md) | 2 |

The shortened deadline of `large-model-memory` splits hospitals' batches. Rounds with one batch for each hospital took 1.5 GB and 2.5 to 3.8 s.

## 32 studies

Each figure is the median and range of `round_s` on 32 idle cores, which 60 validators and all workstations share, at commit caf7c67 ([the runs](study-runs.md)).
The scenarios are `studies-alone-large`, `studies-alone-small` and `studies-thirty-two`. The target is at most 10% more than alone.

| Study of 100,000 parameters | Alone, three runs | Among 32, two runs |
|---|---|---|
| 60 hospitals, 600 workstations | 6.0 s (4.8 to 6.6) | 5.1 s (4.3 to 6.5) |
| 8 hospitals, 80 workstations, directly after that one | 1.6 s (1.4 to 1.8) | **2.6 s (2.2 to 2.9)** |

After a small study's round, the 8 hospitals take 1.7 s (1.3 to 3.2): 15 rounds of one run of `studies-order` at 8693d7c.
The extra second appears only after the large round, whose 600 workstations then still use the same cores.

## A query

`BenchmarkQuery` in `cmd/fedledger` asks 2,400 workstations of 60 hospitals about 3 million rows. The answer comes 3.5 s after the last upload began, and the target is 10 s.
That is one run at 8693d7c on 32 idle cores. Two runs on the overloaded machine took 9.0 and 13.6 s.

## 60 machines

Unless noted, a round has 60 validators, 2,400 workstations, 5,000,000 parameters and 5% dropouts: 48 GB of updates.
Each virtual machine has 8 cores and 1 Gbit/s at MTU 60,000, and runs a validator and its workstations, 40 ms from the others, with BBR and no configured rate.
Their speed varies by a factor of 2, and their links are tunnels that use their cores. A round waits for its slowest machine, and other tenants took about half of that one's cores.

The figures are the rounds of one run; `full-size` and `full-size-silent` had shorter upload deadlines. No run lost a credit.
The roofline is calculated from the links and the cost of each primitive.

| Scenario | `round_s` | Target | Roofline | Where the time goes |
|---|---|---|---|---|
| `full-size` | **14.6, 10.4, 9.4, 11.9 s** | 3 s | 2.5 s | The slowest machines. After the first round, the median hospital needs 4.8 to 5.7 s |
| `standby-silent` | **18.6, 11.4 s** | 5 s | 4 s | The same, and the detection of silence |
| `full-size-silent` | 15.8, **18.0 s** | 17 s | 13 s | In the second round, the detection and the repeated uploads |
| `six-hundred` | **46, 47 s** | 25 s | 15 s | Nine members and 360 workstations share each of 60 further machines. Unmasking takes 11 s |
| `six-hundred-faulty` | 52 s | 60 s | | The same. Unmasking takes 15 s |
| `ten-times` | **201, 175 s** | 16 s | 10 s | Each hospital's 7.6 GB come from a second machine: in about 40 s at the median hospital, and in over 100 s at the slowest. `round_s` counts the time after the deadline twice |

On [less contended hosts](where-the-time-goes.md#the-second-table), commit 0293393 took 6.2 s for `full-size`, 6.5 s for `standby-silent` and 33.5 s for `six-hundred`.
A validator of `six-hundred` uses 1.7 GB, and the target is 2 GB.

The next two tables were last measured with [builds up to 275925f](final-runs.md). Each figure is one run's worst round.

| Network | Scenario | `round_s` | Target | Roofline | Where the time goes |
|---|---|---|---|---|---|
| One hospital each has 50 Mbit/s, one core, a disk of 150 IOPS, and 3% loss | `full-size` | 17.7 s | 20 s | 14 s | The 50 Mbit/s link. `median_round_s` is 5.0 s |
| 15 have 100 Mbit/s and 55 ms more | `standby-skewed-liars` | **31.3 s** | 20 s | 13 s | A liar holds uploads for 10 s |
| All have 4 cores, 100 Mbit/s and MTU 1,500 | `stragglers` | **11.2 s** | 9.5 s | 7 s | A few batches end 2 s late |
| The same, and five run another upload | `weak-hospitals` | **22.0 s** | 18 s | 13 s | The other upload keeps 45% of the link. 10.7 s with CUBIC |
| The same without those, but 45 have 300 Mbit/s, one 50 and one 25 | `weak-hospitals` | 34.2 s | 36 s | 26 s | The 25 Mbit/s link. Check-in waits for it, so `median_round_s` is **14.8 s** (target 12) |

| Other figure, at 1 Gbit/s | Measured | Target |
|---|---|---|
| Model download without the own gateway | 8.4 s | 9 s |
| Cost of two mask layers in `median_round_s` | **64 to 77%** | 30% |
| An investigation | 11.3 s | 15 s |
| A validator in `ten-times` | **96 core-seconds**; 0.89 GB | 60; 1 GB |
| A validator's CPU for each workstation at 60 and 1,000 hospitals (40,000 parameters) | 1.40 and 1.11 core-ms | At most half more |

## Single components

Each is of three runs on 32 cores.

| Figure | Measured | Target | Roofline | Method |
|---|---|---|---|---|
| A gateway's CPU for an update | **36 core-ms** | 35 | 13 | A validator's round with 400 workstations |
| An agent's CPU for a round, with 3 neighbors | **156 to 177 core-ms** | 130 | 62 | `make measure-training`: socket, command and Flower |

An agent at 100,000,000 parameters, from `make measure-training` with 3 neighbors on an overloaded machine. 60 neighbors add about 1 core-s.

| Setting | Runs | Agent, core-s | Python, core-s | Agent's memory | Training's end to receipt |
|---|---|---|---|---|---|
| Default | 4 | 3.1 to 3.6 | 0.8 to 1.0 | 1.25 GB | 3.3 to 5.7 s |
| `update_bits=15` | 1 | 3.3 | 0.9 | 1.27 GB | 2.2 s |

[ledger.md](../docs/ledger.md) describes consensus alone. `make compare-flower` runs Flower's SecAgg+ on the same workload and checks both sums.
With 200 workstations and 500,000 parameters on 32 cores, one run of protocol 2 took 0.64 s, and one of Flower 1.42 took 107 s.

## A hospital's load

With the workload of the [hardware requirements](../docs/hospital.md#hardware), a validator uses 1.5 GB of memory, and the audit log grows by 120 million entries a year.
A round moves 0.13 to 0.33 GB each way between a hospital and the others, and 1.6 GB on its local network. The figures assume cores with VAES, and syncs of about 1 ms.
