# Two coordinates in one field element

## Problem

On slow links a round waits for bytes, and each coordinate took 31 bits. The sum of N workstations needs log₂ N bits more than one update, which leaves
6.5 of 15.5 bits for each of 500 workstations, and 4.2 for each of 2,400. That is enough for a gradient, because random rounding averages out.

With `update_bits=15`, a workstation sends x₀ + 46,339·x₁. The field, the masks, the code and the fingerprints do not change.
Seven hospitals of three on 30 Mbit/s, with 5 million parameters, in three alternating pairs of runs at a load of 330 to 790:

| | `round_s` | A validator's egress | Its core-s |
|---|---|---|---|
| 31 bits | 20.0, 18.3, 17.5 | 57 to 60 MB | 4.6 to 5.1 |
| 15 bits | 9.8, 9.4, 10.4 | 29 to 30 MB | 2.6 to 2.9 |

It stays off by default, because a count or a covariance must not be rounded so coarsely.

## What is packed

| Option | Result |
|---|---|
| Every coordinate | Rejected on paper. A small tensor's share has a floor, so its integers are many times those of a large one. Digits and the tallies of metrics exceed the range too |
| Whole blocks of the large weight tensors | Chosen. Statistics, tensors with digits and the last 1,023 elements or fewer of a tensor keep one element each. The order stays, so a range of elements is a range of coordinates |

A packed tensor's share has no floor, and the other floors add at most a third. With the usual floors, a model of 100,000 parameters in four tensors would have had a budget above the norm of uniform garbage.
The budget is now below 3/4 of that norm at every size of the roster. The norm proof sees only elements, so a round with two mask layers is not packed.

An average member has the range c = (23,169 − N)/N. At twice its level, a tensor has the root mean square min(c/3, 1.5·√c): 114 at 4 workstations, 10.1 at 500 and 2.9 at 2,400.
The root divides a small roster's spare bits between resolution and headroom. With √c alone, the benchmarks' values would have 4 bits instead of 5 at 500.
At 8,000 an update's squared error is four times its squared norm, and larger quotas are refused. That limit is a judgment: no network was trained above 2,400.

## Rotation or plain clipping

Both variants had the same units. Plain clipping clamped each coordinate to the range, and its level followed the tensor's norm.

| | Plain clipping | Rotation |
|---|---|---|
| ResNet at 500: squared error of the mean in the worst packed tensor, rounds 1 and 2 | 1.8%, 1.4% | 0.16%, 0.33% |
| Its accuracy, against 89.65 | 89.65 | 89.45 |
| Embedding at 500: squared error of the mean | 27%, 26% | 4.0%, 7.7% |
| Its accuracy, against 77.50 | **75.65** | 77.40 |
| Embedding at 2,400, against 78.35 | **73.00** | 78.70 |

Clipping is a bias, which no roster averages out. It saves only the times below, so it was not kept. To repeat the comparison, make `multiplySigns` and `transformHadamard` do nothing,
drop the factor √length and `clipBlocks`, and let `computeLevelNorm` return the norm.

A rotation within blocks does not spread one busy block over the others. So a packed tensor's level follows its largest block, and a sparse tensor pays with more rounding noise instead of a bias.
The signs are the same in every round, so that applying needs no further input. Blocks have at most 65,536 elements, which makes the inverse exact in int32. The encoder uses the same integer kernel on fixed-point values.

`BenchmarkPackedRound`, for 100 million parameters on one core, as the better of two runs at a load above 900:

| | Encode | Check and pack | Unpack | Apply |
|---|---|---|---|---|
| 31 bits | 0.32 s | 0.02 s | | 0.12 s |
| 15 bits | 0.53 s | 0.12 s | 0.09 s | 0.25 s |

## Training

[models.md](../docs/models.md#accuracy) has the results, from one seed and 2,000 held-out samples. The two largest differences are within the chaos of the ResNet's training:
with 31 bits it ends at 96.90 instead of 96.60 with 4 agents, and at 91.90 instead of 92.15 at 2,400. Before the last round, its runs differ from plain averaging by up to 6.3 points with 15 bits, and 2.1 with 31.
The small transformer learns little in its few steps, from 58% to 62%, so its loss is the better evidence. That agrees to four digits in every round. Its run at 500 preceded the lower first limits below.

The learning rates were changed after failed first tries:

| ResNet | Plain | 15 bits | |
|---|---|---|---|
| 500 workstations, SGD at 0.04 | 89.85 | **68.45** | This showed the first defect below. That rate is also unstable: a second packed run ended at 88.25. It was halved |
| 4 agents, SGD at a constant 0.1 | 86.60 | 87.75 | Up to 17 points apart in between |
| 4 agents, AdamW at 0.001 | 67.10 | 68.20 | Far from converged; 66.60 with 31 bits |

## Defects found

**The first round was noise.** Without reports, a level follows the tensor's values, which is far too generous for a fine-tuning. At 500 workstations the median tensor's mean had a squared error of
215% of its squared norm, and of 6.5% even with 31 bits. A packed model's first limits are now 64 times lower, so that the round is either precise or repeated with reported levels. The median fell to 0.002%.
That costs one more upload in most models' lives.

**Clamping changed a weight silently.** It shortens a block by up to 1.2%, which `cohort` forbids. Under a fixed limit, an update is now clipped as a whole once a block's range is below 8 deviations.

**Stopping at zero would have been a bias.** A value whose sign changes within the rounding error becomes 0, and in a packed round of 2,400 that error's bound is about a tenth of an update's step. Blocks leave the rule out, so they can become negative.
