# Units that follow the roster, and digits for small tensors

## Problem

Each of T tensors had 1/T of a fixed scale of 2²⁶, whatever its size, and N workstations shared that scale. The squared rounding error of ViT-B's large
tensors was 0.91 of their squared norm at 2,400 workstations and 30 at 24,000, where 97% of the integers were zero. Nothing warned.
And an F64 covariance whose variances span nine decades lost its small entries, because one unit served the whole tensor.

The target is 1%. Random rounding has the variance 1/6, so a workstation's integers need a root mean square of 4.08. A limit leaves
a factor of 2 above the level, and a level is up to twice the norm, so they need 16.3 at the limit.

## Units

| Option | Result |
|---|---|
| A finer unit for each large tensor, and a norm test that weights tensors by their units | Rejected on paper. The norm proof cannot weight: its sketch must commute with the erasure code, and weights only bring the wraparound nearer. An unweighted proof beside a weighted test lets a workstation move a large tensor's budget into a small one, and void rounds without a verdict |
| Shares by size alone | A scalar in a model of 100 million gets 20,000 times its level as its limit, which one faulty workstation can use |
| Shares by size with a floor, and a scale of 24·N·√d | Chosen. The units differ by tensor, but the test and the proof stay one plain L2 norm of integers |

The floor adds at most a third to d, and leaves small models their equal shares. A small tensor's limit grows by up to 2 times in a model of 5 million, and 2.2 times in ViT-B.
Derived for a ViT-B at 2,400, the shares alone divide the error of the largest tensors by 3.6, and the scale alone by 73.

The scale now exceeds 2³⁰, so the norm no longer prevents an overflow. Each coordinate has a limit of its own, its member's share of 2³⁰, which is at least
1,300 times the root mean square at the level. The encoder looks for a larger one only in a tensor whose norm exceeds that limit.
Uniform garbage has a root mean square of 3·10⁸, and the largest roster's budget one of 2·10⁶.

Squared error over squared norm after three training steps from a random start, with each level at the update's norm, and the bits of an aggregate of equal updates in blocks of 256:

| Model | Error at 2,400 and at 24,000 | Worst large tensor | Bits at 500, 2,400 and 24,000 |
|---|---|---|---|
| ViT-B, AdamW, 86 million | 0.37% | 0.46% | 14.0, 16.0, 19.8 |
| ResNet-50, SGD, 24 million | 0.10% | 0.46% | 15.3, 17.5, 20.8 |
| EfficientNet-B0, Adam, 5.3 million | 0.18% | 0.41% | 15.5, 16.5, 20.0 |

`BenchmarkRound` encodes 100 million F32 elements in 0.43 s on one core.

Packing can replace `Budgets.coordinateScale` with a digit's range, and differential privacy can add its noise to `Budgets.allowance`.

## Two mask layers

The proof needs no bound on the whole roster, only on a batch, whose members can pool their limits. That bound was 7.9·10⁶. At 1%, it would refuse a
hospital of more than 182 workstations with 5 million parameters, and the default quota of 50 with 100 million.

| Option | Result |
|---|---|
| Gateways split batches | More batches at the deadline put credit at risk |
| A sparse second stage of the sketch | Gains 8 times, but an update of two equal rows then has a zero sketch with probability 2⁻⁵³ |
| A limit of p/8 on the sketch's root mean square, instead of p/22.6 | Chosen. It gains 2.83 times, and is the most whose squared limit fits an int64 |

These are Chernoff bounds on the probability that one element of size θ·p passes one challenge, summed over the outcomes of the first stage, for 156 values of θ from six budgets up to ½:

| Element | p/22.6 | p/8 |
|---|---|---|
| Six budgets, the worst θ | 2⁻⁷⁶·⁷ | 2⁻⁷⁶·⁶ |
| p/2 | 2⁻¹²⁰ | 2⁻⁸⁴·⁸ |
| p/3 | 2⁻¹²⁸ | 2⁻¹¹⁰ |

So the weakest case is unchanged. That one element is the worst vector is an argument, not a proof: more elements only bring each output nearer to uniform on a subgroup. [A later trial](trial-of-exact-averaging.md) derives a bound for any vector with such an element. No person has reviewed it.

`Membership.CheckPrecision` refuses what still does not fit, by the quotas, so that no enrollment needs a check. It assumes equal weights. A hospital whose workstations have
four times the average weight lowers the scale as one of four times the size does. 4 hospitals of 600 with 5 million parameters are refused, at just over 1% or more.

## Digits

An element of a small F64 tensor has four low digits of up to 9 bits. Each carry has discrete Gaussian noise of deviation 3, which cancels in the total.
Without it, the digits' sums tell the sites' values (1200, 0, 0) from (400, 400, 400) with certainty. With it, their total variation is within the sampling error of 400,000 draws.

The number of digits is fixed, because an update's length must be known before the roster. The roster only selects their bits, so that their budgets stay within 2²³.
Six digits would give 24 bits instead of 20 for 81 elements at 2,400 workstations, and cost half as much again.

A first version rounded the lowest digit toward zero. That bias added up over 2,400 workstations to a relative error of 0.002 in the smallest element, so only a fall in a non-negative tensor is rounded so now.
On a real consortium of four, the largest standardized error of the covariance over nine decades is 6·10⁻¹¹. The sampler takes 12 ns for a sample.

At first only F64 tensors had digits. In F32, XᵀX of raw features then lost 2.6 points against plain averaging, and the covariance became indefinite.
So the smallest F32 tensors have them too, with a budget of their own of 2²¹. They are limited to 16,384 elements, because a network's biases and normalization layers would add megabytes.

Digits first replaced the element limits. With the 16 bits of 2,400 workstations, they leave a variance of 0.005 beside one of 9·10⁹ no resolution, so below 28 bits a tensor has both.

### More than four digits

Four digits resolved 15 decades below the norm, so a Cox Hessian with feature scales 10⁸ apart was wrong, without a warning. An update now reserves up to 32 digits for an element, within
4.8 million integers for F64 and 65,536 for F32, and the roster selects the count and bits with the largest product. The budget grows with the root of the count but doubles with each bit, so many short digits
are cheap: 81 elements at 2,400 workstations get 32 digits of 4 bits, for 4 of 5 before. Limits for each element were no option, because the first global values are zeros, and the whole range of F64 would take 134 digits.

A float64 fills only 53 of those bits. With zeros below them, the exact total would show a site's small value beside another's large one, so the last bit and all below it are random. A lowest digit is now always rounded to the nearest.

On four real validators, Newton's method for a Cox model with feature scales from 10⁻⁴ to 10⁵ now matches plain averaging to 3·10⁻¹⁴ in every element of the Hessian, also with two mask layers. Before, a diagonal element was 0.

The budgets still leave no digits for 10,000 elements at 2,400 workstations. A workstation knows when a changed F64 value is within 100 error bounds of zero, so the agent and `model check` name that tensor.
A refusal would stop every network in F64, some of whose weights are always that small.

## The floor on variances

A variance could fall only to a quarter in a round, which guarded against the noise. That departed from plain averaging without a trace in the log, so a variance now only stays positive.
A faulty workstation can therefore take a small variance to nearly zero in one round instead of several.
