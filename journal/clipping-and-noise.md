# Clipping and noise

Clipping bounds the harm of one update, and noise keeps two aggregates from exposing it. The second part replaces the
first one's equal noise in all coordinates and its common clipping factor.

- [Clipping, noise and the adaptive limit](#clipping-noise-and-the-adaptive-limit)
- [Noise for each tensor, and the lag of BatchNorm's statistics](#noise-for-each-tensor-and-the-lag-of-batchnorms-statistics)

## Clipping, noise and the adaptive limit

### Problem

Version 1 bounded each coordinate, and only in the workstation's own process. So one workstation could void or own every
round. By holding the model still it could also subtract two aggregates and get a victim's update with a relative error
of 10⁻⁵. The guard against repeated updates missed a change of one bit, a rollback, and a model that converges without
repeating. After one voided round it stopped deterministic trainers for ever.

The simulator and the promise check missed all this. Their workstations sent independent random integers within range,
and each privacy test looked at one round.

### Rounding and the budget

At 1/2400 of the weight, an update at the limit has a norm of 25,000 units: 11 for each of 5 million coordinates.

| Option | Result |
|---|---|
| Round to nearest | Steps of 0.1 unit from 2,400 members without noise: relative error 1 |
| **Round up with the probability of the fraction** | Under 0.08 (0.06 on paper). Its worst-case norm exceeds the allowance of √d/2, but its expectation does not |
| Clip again after the noise | Rejected on paper: it needs a float copy or a second rounding, and breaks the per-coordinate bound of plain averaging |
| **Draw again until the integers fit** | One exact check covers noise and rounding. At the default ratio, 5 million coordinates have a margin of 9 standard deviations |

A size that version 1 accepted cannot be refused. So the scale shrinks first, then the allowance, then the update.

### The limit

The design review asked that L at most double in a round. The demo's first updates need L = 16, so from 1 that would clip
four rounds. The first reports on a model may therefore raise it by any factor: they come from training on a model that a quorum
approved, so there is no feedback from poisoning yet. This leaves one clipped round. A large initial limit would avoid it, but
its noise would damage a pretrained model.

Hospitals repeat their last report, because with f empty notices a quorum has only f+2 others. Unbounded repetition would
let f+1 idle hospitals hold the limit, so it ends after 16 rounds.

### The share of BatchNorm's statistics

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

### Speed of the noise

`BenchmarkRound/F32/5000000/EncodeUpdate`, one core at load average 45 to 50, one run each, back to back:

| Version | Time |
|---|---|
| `NormFloat64` over ChaCha8 | 179 ms |
| `NormFloat64` over buffered AES-CTR | 126 ms |
| An interpolated table of 4,096 quantiles with exact tails, and one pass for F32 differences | 49 ms |

In profiles, the table gave about 3/4 of the last step. Version 1's encoding took 5 ms. Vector code could gain more, but a
workstation's round, at 0.16 core-seconds, is within its target of 0.25.

### A fault on the way

The first version stalled some rounds of small models. A validator can get every stripe of the masks from its peers before it has
recovered a secret, and then voted with a zero seed. `aggregator.TestValidatorThatExpandsNoStripeVotesForTheSameSeed` covers that.

### One limit for each tensor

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

### Uneven sites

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

### Errors that the differencing tests measure

Three tests in package `privacy` subtract the aggregates of two rounds on the same model, with and without the victim: after a skipped
round, after a rollback, and with a workstation that cancels the others' updates. With 4 workstations the relative error
is at least 0.8. In the controls without noise it is below 0.0001.

`model.TestDifferencingExposesNoTensor` measures that error in each tensor of a network with ResNet-18's proportions. For BatchNorm's
statistics it is 0.8, and 0.55 for a victim whose statistics change 30 times as much as the others'.
`model.TestAggregatesExposeNoSingleMetric` leaves 0.53 for a lone report of a metric and for a difference of two rounds.
Their controls are below 0.001.

## Noise for each tensor, and the lag of BatchNorm's statistics

### Problem

Noise was equal in all coordinates. The privacy tests used a model of one tensor and the simulator sends random integers, so
neither could show what that does to a network:

| Fault, at 4 workstations | Before | Now |
|---|---|---|
| Differencing error of statistics that change by 0.05 | 0.44 | 0.81 |
| The same at `statistics_limit` | 0.10 | 0.80 |
| The same for a victim whose statistics change 30 times as much as the others' | 0.12 | 0.52 |
| Differencing error of a classifier on a frozen backbone, which took 99.9% of the noise | 0.056 | 0.86 |
| Drift of that backbone in one round | 0.25·L | 0 |

### Allocation

The total norm is unchanged, so budgets are too. Each tensor first gets noise in proportion to its own difference. The noise's
size now depends on the update's norm in each tensor, so an aggregate shows the root mean square of those norms.

Drawing again until the integers fit the budget then became a bias, because it selected noise that points against a small tensor
with a large difference. Only the demo's check at 2,400 workstations showed it, with a distance of 0.040·L for a bound of 0.025.
An oversized draw is now scaled down whole, which keeps the ratio of noise to update. That shortens an update at the limit
slightly, and the demo's bound has a term for it.

For frozen tensors:

| Option | Result |
|---|---|
| Refuse an update with an unchanged tensor | Also refuses unused heads, and BF16 tensors whose step rounds to zero |
| Keep the noise, and mark it by a linear constraint that validators detect in the sum | Keeps the others' cover on a tensor that one workstation trains. But it needs up to twice the noise budget, and a false match drops a real step. Not built |
| **No noise without a difference** | A tensor that one workstation trains has only that workstation's noise. That is more than before for a small tensor at 4 workstations, and less at 2,400 |

### ResNet-18's lost points were a bias

Statistics do not affect training, and a trainer's statistics are an affine function of the global ones. So one PyTorch run of
the encoding gives paired accuracies for any treatment of the statistics. After 8 rounds, on four seeds:

| Noise on the statistics | Accuracy, % | Mean |
|---|---|---|
| None | 96.2, 92.5, 92.0, 95.1 | 94.0 |
| The former, equal in all coordinates | 93.4, 92.0, 85.6, 93.7 | 91.2 |
| 0.625 of the tensor's difference, equal in all channels | 94.9, 88.0, 80.3, 93.5 | 89.2 |
| 0.625 of each coordinate's difference, which shows nearly every sign | 95.4, 91.6, 91.2, 94.2 | 93.1 |
| 0.625 of the tensor's difference, in proportion to each channel's variance | 95.8, 92.5, 90.9, 94.6 | 93.4 |

The third and the last row are means of two draws. A statistic's unit includes its layer's mean variance, so equal noise was large
for the channels with small variances. Shaped by channel, four times the noise costs a fifth of the accuracy.

That shape alone left a channel with a tiny variance and a large shift of its mean under noise of 1% of the shift. So the final
noise has half its variance from each of the last two rows. On the recorded statistics of one such run, differencing leaves:

| Relative error in rounds 1 to 8 | Former noise | Final noise |
|---|---|---|
| All statistics | 0.08 to 0.34 | 0.79 to 0.84 |
| The worst of the 40 tensors | 0.04 | 0.61 |
| The same, in units of each channel's own variance | 0.04 | 0.59 |

With all changes of this entry, on eight paired seeds, plain averaging reaches 93.5% after 6 rounds (91.2 to 95.1, deviation 1.2),
and the encoding 95.1% after 8 (92.9 to 96.5). The worst pair is 0.75 points behind. Unpaired runs differ by more than a point
from the seed alone.

Two runs of `resnet` on a consortium ended at 88.7% and 96.2%. 88.7% is below all eight modelled runs, and its cause is not known.
Four more on 9ee036a ended at 96.4, 96.0, 95.9 and 93.9%, beside 95.5, 92.0, 93.2 and 90.3% for plain averaging.

### The scans example lagged

With the new noise `examples/scans` ended at 75% after 4 rounds, and its test had probably failed with the former noise too. The first
guess, noise on the weights in round 2 (L = 2 for updates of 0.2), was wrong: without it, the same seeds ended at 88 to 92%.
A new network's variances must fall from 1 to about 0.1. They could only halve in a round, and they were scaled down with the
weights whenever L was too low. 36 seeds, paired as above:

| Variance floor | Statistics' clipping | Worst, % | Runs below 90% |
|---|---|---|---|
| 1/2 | With the weights | 62.7 | 19 |
| 1/4 | With the weights | 92.3 | 0 |
| 1/4 | With the weights, at twice the limit | 94.5 | 0 |
| 1/8 | Separate | 96.7 | 0 |
| **1/4** | **Separate** | 98.8 | 0 |

The floor of 1/2 with no noise on the statistics still ended at 86 to 99% on nine seeds.

The same kind of model gives the margins of the examples' tests. Only the runs of `breast_cancer` scale oversized draws down,
and those of `study` shape the noise by the variance alone.

| Example | Runs | Result | The test requires |
|---|---|---|---|
| `scans` | 36 | 98.8 to 100% | 90% |
| `breast_cancer` | 1,000 | 163 to 165 of 171 | 161 |
| `private_patients` | 200 | 96.0%, deviation 0.8 | 85% |
| `study` | 6 | 95 to 98% at best, then at most 69% in 30 damaged rounds | 80%, then three rounds 11 points below the best |

### The remainder destroyed models

All noise had the norm L/2, and what the tensors' shares left was spread evenly over the weights. One unnamed variance raised L
to 2,048, and in round 1 L was 1 whatever the update. Every example had PyTorch's names and updates of about norm 1, so no test
showed it.

| Option | Result |
|---|---|
| More name patterns | Misses numbered tensors and the next kind of buffer |
| Equal noise within a tensor, in proportion to its differences | The same fault one level down: 4.8 points on ResNet-18's statistics in the table above |
| Noise in proportion to each coordinate's value | On paper, the coordinates near zero show whether a row of an embedding has changed |
| Log-normal noise for positive tensors | On paper, mostly 0 and rarely huge for a variance that falls by a large factor |
| **Two terms of `noise_ratio` times the tensor's norm, shaped by each channel's differences and by its values** | The rule of the statistics, for all tensors and without names |

The total is 0.71 of the differences, where it was 0.5 to 1 depending on the rounding of L. In a tensor without a negative value,
the noise is clamped symmetrically and a value near zero is not rounded down at random. Without either, a variance of
`TestUnnamedVariancesKeepTheirSignAndScale` becomes negative.

PyTorch trainers on scikit-learn's digits drove the real encoder and the rule for levels, without a network. At 2,400 workstations,
12 trained models were each encoded 200 times. Each figure is one seed, in %:

| Model | Workstations, rounds | Plain | Before | Now |
|---|---|---|---|---|
| CNN with numbered tensors in Keras's order, unscaled inputs | 4, 10 | 97.6, 97.6 | 9.8, 9.8 | 97.5, 97.7 |
| The same with Keras's momentum of 0.99 | 4, 30 | 98.9, 98.7 | 11.8, 9.4 | 99.2, 98.7 |
| The first | 2,400, 10 | 98.0, 98.1 | 17.4, 10.2 | 98.0, 98.0 |
| MONAI's VQVAE: explained variance, mean of the last 10 rounds | 4, 40 | 97.4, 97.4, 98.5 | Diverged 3 times | 97.6, 96.9, 98.3 |
| The same | 2,400, 30 | 96.7, 96.6 | Not run | 96.9, 96.4 |
| Pretrained ResNet-18 | 4, 3 | 93.6, 91.5, 95.2 | 77.0, 76.4, 70.5 | 94.0, 92.5, 89.3 |
| The same | 4, 7 | 98.7, 98.7, 97.6 | 98.6, 98.5, 97.2 | 99.0, 98.6, 98.4 |
| The same with numbered tensors | 4, 7 | | Not run | 98.5, 98.7, 98.1 |

Only the two rows of ResNet-18 with names were repeated after the first limits of tensors above 4,096 elements were lowered.
The VQVAE is up to four rounds behind at first. The differencing error of a whole model fell from 0.9 to 0.83, and that of an unusual
victim's statistics rose from 0.52 to 0.55.

The encoder still reads the models twice, and a channel's sums stay within a tile. But it has more loops over each tile: 5,000,000
parameters took 46 ms in place of 35 on a loaded machine. A float32 square root gave no visible gain there. Those loops are scalar,
and are the place for vector code.
