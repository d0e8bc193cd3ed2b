# Noise for each tensor, and the lag of BatchNorm's statistics

## Problem

Noise was equal in all coordinates. The privacy tests used a model of one tensor and the simulator sends random integers, so
neither could show what that does to a network:

| Fault, at 4 workstations | Before | Now |
|---|---|---|
| Differencing error of statistics that change by 0.05 | 0.44 | 0.81 |
| The same at `statistics_limit` | 0.10 | 0.80 |
| The same for a victim whose statistics change 30 times as much as the others' | 0.12 | 0.52 |
| Differencing error of a classifier on a frozen backbone, which took 99.9% of the noise | 0.056 | 0.86 |
| Drift of that backbone in one round | 0.25·L | 0 |

## Allocation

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

## ResNet-18's lost points were a bias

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

## The scans example lagged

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

## The remainder destroyed models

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
