# The first round is slower, and `full-size` is slower than the release

## The first round

**Problem.** On 60 machines, the first round of `full-size` took 4 to 5 s longer than later ones, at every hospital. One machine had not reproduced that.

**Cause.** A validator faults its heap's reserve in at its start, and returns it after an interval of 30 s without work ([update-spool.md](update-spool.md)). The first such interval ends 60 s after the start.
A run on one machine begins sooner. One on many machines waits for separate commands, and the uploads then fault 1.2 GB in again.
The same happened between rounds, because a round with dropouts idles until its deadline.

Four hospitals of 40 with 5,000,000 parameters ran as `hospital` and `merge`, with a wait between the two. One run each, on 6 cores at load averages of 125 to 380, so the processor times say more than `round_s`.

| Build and wait | Resident before round 1 | Page faults in the validators' profile of round 1 | The busiest validator's core-seconds | `round_s` |
|---|---|---|---|---|
| 46c444ff, none | 1,247 MB | 0.4% | 1.73, 1.57, 1.54 | 3.4, 3.5, 3.5 |
| 46c444ff, 65 s | 39 MB | **51%** | **3.37**, 2.05, 1.67 | **6.9**, 6.2, 4.1 |
| With the fix, 95 s | 1,248 MB | 0.2% | 1.98, 2.01, 1.64 | 4.4, 5.1, 3.3 |

The waits of the earlier runs on 60 machines were not recorded, so that they had this cause is an inference. 754a0629 has the same rule. Its first rounds took 7.9, 11.8 and 12.5 s, so a shorter or longer wait may also explain the 2 to 4 s between it and aeef1ccb.

**Fix.** A hospital's first gateway keeps its reserve while rounds run back to back: with `round_period=0s`, without tasks, and unless training is paused.
Tests: `TestKeptReserveStaysResidentWhileIdle` and `TestOnlyTheFirstGatewayOfConsecutiveRoundsKeepsItsReserve`.

**Cost.** Such a gateway holds its reserve, about 1.2 GB here, also when no workstation runs. After a round that needed more, it returns all memory while idle and faults the reserve in again.
With a period of minutes, a round still pays the page faults, about 1.6 core-seconds, and an idle validator still holds 40 MB. That seemed the better trade there.

**What failed.** The first version collected the idle heap, to return what exceeds the reserve. Go's scavenger aims at the heap in use at the last collection, so it then returned all but 70 MB.
That run's first round was fast all the same, at 1.56 core-seconds. The price of a page fault depends on whether the hypervisor still backs the page, which may be why the effect varies between runs.

## `full-size` against 1aee754

It took 44 s against 38 on one machine. The profiles of a copy with 10 hospitals of 20, 2,500,000 parameters and two rounds give these core-seconds, in one run each:

| Part | Workstations, 1aee754 | Now | Validators, 1aee754 | Now |
|---|---|---|---|---|
| Masks | 5.6 | **6.8** | 1.6 | **1.7** |
| Other arithmetic, hashes and curves | 3.4 | 3.2 | 2.9 | 2.7 |
| TLS | 1.5 | 1.0 | 1.9 | 1.4 |
| Other code and the runtime | 5.3 | 3.1 | 6.5 | 6.2 |
| Kernel, with the start | 8.2 | 2.5 | 16.6 | 5.1 |

Only the masks cost more, for the [16 neighbors in the own hospital](connectivity-rule.md). At 60 hospitals of 40, that accounts for most of the difference:

| Phase | Work, by calculation | Measured [earlier](protocol-5-final-runs.md) |
|---|---|---|
| Close | 10,800 masks instead of 9,000, a ratio of 1.20 | 14.1 to 15.4 s against 11.7 to 12.2, a ratio of about 1.23 |
| Uploads | 730 GB more, or 2.4 s at the 300 GB/s of that close | About 3 s more |

Those masks keep f hospitals from unmasking a part of the sum, so they stay.

## A validator's processor time in `members-count`

It is 6.0 core-seconds, for a target of 4.5, and **was not improved**. The scenario did not fit 6 cores, so two copies were profiled, from the start through two rounds. Shares of the 10 validators' samples, which overlap:

| Work | 60 hospitals of 20 | 180 of 6 |
|---|---|---|
| System calls; of those, sending on TCP | 21%; 5% | 22%; 8% |
| Pair seeds of dropouts | 8% | 4% |
| Signatures in batches | 8% | 8% |
| Opening shares | 7% | 6% |
| `Node.update` | 7% | 6% |
| TLS handshakes, with those of the start | 4% | 8% |

No function's share grows enough with the hospitals to show a quadratic cost. The target needs a quarter, which is more than the pair seeds, signatures and shares of these copies together.
[Sharing the pair seeds](shared-unmasking.md#the-shared-pair-seeds-are-deleted) was tried earlier, and a vectorized key agreement would be our own curve arithmetic.
