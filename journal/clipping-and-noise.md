# Clipping, noise and the adaptive limit

## Problem

Version 1 bounded each coordinate, and only in the workstation's own process. So one workstation could void or own every
round. By holding the model still it could also subtract two aggregates and get a victim's update with a relative error
of 10⁻⁵. The guard against repeated updates missed a change of one bit, a rollback, and a model that converges without
repeating. After one voided round it stopped deterministic trainers for ever.

The simulator and the promise check missed all this. Their workstations sent independent random integers within range,
and each privacy test looked at one round.

## Rounding and the budget

At 1/2400 of the weight, an update at the limit has a norm of 25,000 units: 11 for each of 5 million coordinates.

| Option | Result |
|---|---|
| Round to nearest | Steps of 0.1 unit from 2,400 members without noise: relative error 1 |
| **Round up with the probability of the fraction** | Under 0.08 (0.06 on paper). Its worst-case norm exceeds the allowance of √d/2, but its expectation does not |
| Clip again after the noise | Rejected on paper: it needs a float copy or a second rounding, and breaks the per-coordinate bound of plain averaging |
| **Draw again until the integers fit** | One exact check covers noise and rounding. At the default ratio, 5 million coordinates have a margin of 9 standard deviations |

A size that version 1 accepted cannot be refused. So the scale shrinks first, then the allowance, then the update.

## The limit

The design review asked that L at most double in a round. The demo's first updates need L = 16, so from 1 that would clip
four rounds. The first reports on a model may therefore raise it by any factor: they come from training on a model that a quorum
approved, so there is no feedback from poisoning yet. This leaves one clipped round. A large initial limit would avoid it, but
its noise would damage a pretrained model.

Hospitals repeat their last report, because with f empty notices a quorum has only f+2 others. Unbounded repetition would
let f+1 idle hospitals hold the limit, so it ends after 16 rounds.

## The share of BatchNorm's statistics

The statistics' noise is inversely proportional to their share of the norm. The design gave them 1/4. On a consortium of 4,
pretrained ResNet-18 then ended at 90.2, 95.6, 89.7 and 94.2% after 8 rounds, against 91.2 to 93.5% after 6 plain ones.

The first guess, that clipped statistics lag, was wrong: their relative change is 0.05 to 0.22, within the limit. A PyTorch
model of the encoding, with three seeds each, pointed to their noise:

| Variant | Accuracy after 8 rounds, % |
|---|---|
| Plain averaging, 6 rounds | 91.7, 92.0, 93.0 |
| Share 1/4 | 91.1, 96.5, 95.9 |
| Share 1/4, not scaled down with the weights | 89.0, 96.7, 89.0 |
| The same with `statistics_limit` 1, so four times their noise | 82.3, 85.7, 49.6 |
| Share 1/2, so half their noise | 92.7, 96.5, 96.7 |

With 1/2, the consortium ended at 92.6, 95.2, 94.7 and 95.4%, beside plain runs of 94.4, 92.2, 93.7 and 94.5%. The mean rose
from 92.4 to 94.5%, and that of all eight plain runs is 93.2%. Four runs each are weak evidence at this spread.

1/2 has two costs. Saturated statistics leave the weights 87% of L instead of 97%. And less noise covers the statistics: on
paper, differencing at 4 workstations gives a change of 0.05 in ResNet-18's with a relative error of 0.4 instead of 0.8.

## Speed of the noise

`BenchmarkRound/F32/5000000/EncodeUpdate`, one core at load average 45 to 50, one run each, back to back:

| Version | Time |
|---|---|
| `NormFloat64` over ChaCha8 | 179 ms |
| `NormFloat64` over buffered AES-CTR | 126 ms |
| An interpolated table of 4,096 quantiles with exact tails, and one pass for F32 differences | 49 ms |

In profiles, the table gave about 3/4 of the last step. Version 1's encoding took 5 ms. Vector code could gain more, but a
workstation's round, at 0.16 core-seconds, is within its target of 0.25.

## A fault on the way

The first version stalled some rounds of small models. A validator can get every stripe of the masks from its peers before it has
recovered a secret, and then voted with a zero seed. `aggregator.TestValidatorThatExpandsNoStripeVotesForTheSameSeed` covers that.

## One limit for each tensor

A common limit gave a tensor with small differences no resolution beside a buffer with large ones, and clipped both alike.

| Question | Choice | Rejected |
|---|---|---|
| Shares of the one budget | Equal. A faulty workstation can put √T times an honest tensor's limit into one tensor | Shares by size, which let it move a scalar of a large model by thousands of limits |
| Clipping | Only the tensors that use most, until the whole fits | Each tensor alone, which wastes what the others leave |
| Round 1 | The norm of the tensor's values. Noise no longer follows the limit, so a large one costs only resolution and the bound on poisoning | 1, which cost ResNet-18 over a round |
| A frozen tensor | At most the largest reported level | The lowest level, which would stop a tensor that few hospitals train |
| A fall | At most by half | Any factor: a scalar's difference can be near 0 once, and each doubling back takes a round |

The norm of all values was too much for a large tensor: one step of SGD on `t5-small`'s embedding rounded to nothing. The first level
now counts at most 4,096 elements, so its resolution no longer falls with the size. ResNet-18 is still not clipped.

An upgrade gives the former level to the first tensor, where it bounds the others, so it does not reopen the wide limits of round 1.

## Uneven sites

The demo's task, with one epoch on 4 to 860 log-normal samples at each of 2,400 workstations. The share of the variance of the
logarithm that lies between hospitals is 0, 50 or 92%. Rounds to 88%, interpolated from one run each:

| Variant | 0 | 50% | 92% |
|---|---|---|---|
| Plain FedAvg | 9.6 | 11.1 | 11.0 |
| Before, without the weight cap | 13.3 | 17.8 | 21.0 |
| Limits for each tensor, weighted medians, no weight cap | 9.2 | 16.9 | 21.0 |
| The same with a headroom of 2 | 9.8 | 12.5 | 13.0 |
| The same with 4 | 10.0 | 12.5 | 11.6 |
| Headroom 4, default weight cap | 9.8 | 13.3 | 13.6 |
| Headroom 4, twice that cap | 9.9 | 13.3 | 14.3 |
| **Headroom 2, default weight cap** | 9.4 | 13.2 | 13.3 |
| The same with unweighted medians | 8.0 | 12.8 | 13.8 |

Under the cap, 4 gains nothing over 2 and doubles what an attacker may add. The first guess, unweighted medians, explains little of
this task's lag. Weights stay, because without them a hospital's heavy workstation can be clipped by any factor. 3.3% of the weight is
now clipped by over a tenth. The last two columns remain 19 and 21% behind, and 26 and 36% at 90.8%: their heavy hospitals look like f
liars to both rules. A quorum that trusts them can raise `weight_cap_ratio` and fix `norm_limit`.

## Errors that the differencing tests measure

Three tests in package `privacy` subtract the aggregates of two rounds on the same model, with and without the victim: after a skipped
round, after a rollback, and with a workstation that cancels the others' updates. With 4 workstations the relative error
is at least 0.8. In the controls without noise it is below 0.0001.

`model.TestDifferencingExposesNoTensor` measures that error in each tensor of a network with ResNet-18's proportions. For BatchNorm's
statistics it is 0.8, and 0.55 for a victim whose statistics change 30 times as much as the others'.
`model.TestAggregatesExposeNoSingleMetric` leaves 0.53 for a lone report of a metric and for a difference of two rounds.
Their controls are below 0.001.
