# Encoding float models as integers

## Problem

Masked sums are taken in GF(2^31-1), so an update must be integers whose honest sum cannot wrap, for any roster.
Encoding and applying are on the round's critical path at 5 million parameters.

## Limit and rounding

The options were compared by analysis; only the chosen one was built.

| Option | Result |
|---|---|
| Scale 2^29 * share, round to nearest | Each workstation can round up, so the sum can exceed 2^29 |
| Scale 2^28 * share | Safe, but doubles every rounding error |
| Truncate everything | Safe, but biased: about 0.5 units for each workstation, 1,200 at 2,400 against about 14 for independent errors |
| Stochastic rounding | Unbiased for tiny steps, but needs randomness, and a repeated update would no longer have the same integers |
| **Scale 2^29 * share, nearest integer within floor(2^29 * share)** | Chosen. Only the last unit before the bound rounds inward |

Floors are superadditive, so the reachability check needs only the credited total. The stated bound is one unit for each
workstation. On the demo's task at 2,400 workstations it is 7.2e-5, and the measured distance is 1.5e-6 to 1.7e-6.

BatchNorm's variance needs a large bound, and at 1024 one unit is 0.0046 for one of 2,400 workstations. A dead channel
that goes from 0.003 to 0 everywhere would round to -0.0016, and the next evaluation would take its square root. Such
tensors therefore truncate. Clamping the result at zero was rejected: a variance of 0 where 0.001 is right amplifies
that channel tenfold, while truncation errs toward the previous value.

F16 and BF16 are rounded directly from float64, since a conversion through float32 rounds twice. A test covers both
sides of every midpoint. The arm64 assembly listing showed three fused multiply-adds, all in `GetRoundingBound`, and has
none now. The pinned digest also holds with `GOAMD64=v3`, which fuses. It was not run on an arm64 CPU.

## Default bounds

scikit-learn's logistic regression on the unscaled breast cancer data has an intercept of 28.3 (1.3 is the largest
coefficient after standardizing), and reaches it in one fit. A bound of 4 would refuse that, and 64 on a network would
waste 4 bits. Flower's arrays have no names, so the model's size selects between them.

The bounds for networks (4), running means (64) and running variances (1024) began as estimates. I then measured the
largest difference after 100 steps of batch 32 on the synthetic scans of `examples/scans`, with PyTorch 2.16. SGD has
momentum 0.9, and Adam a rate of 0.001. Each cell is weights / means / variances, from one run:

| Network | SGD 0.01 | Adam | SGD 0.1 |
|---|---|---|---|
| The example | 0.05 / 0.69 / 0.97 | 0.04 / 1.8 / 13 | 0.34 / 2.4 / 18 |
| ResNet-18 | 0.69 / 4.8 / 5.4 | 0.06 / 6.9 / 13 | 2.7 / 12 / 294 |
| ResNet-50 | 2.7 / 13 / 198 | 0.03 / 16 / 262 | 27 / 309 / 366,000 |
| DenseNet-121 | 0.06 / 2.2 / 3.5 | 0.04 / 2.6 / 6.8 | 0.45 / 7.5 / 106 |
| ResNet-18, pretrained (timm a1_in1k) | 0.37 / 60 / 5,440 | 0.08 / 61 / 5,510 | 2.2 / 104 / 5,480 |
| ResNet-50, pretrained (timm a1_in1k) | 1.7 / 75 / 2,630 | 0.10 / 74 / 2,450 | 17 / 204 / 13,300 |

The estimates held from scratch and **failed for fine-tuning**, the likeliest use. I had assumed that a statistic moves
by at most its initial size. On other data it is replaced, and may change sign: a mean with initial values up to 63.5
moved by 74.9 (bound 64), and a variance with values up to 887 moved by 1,140 (bound 1024). Among differences over half
the base bound, the largest ratio to the initial value was 1.65.

| Option | Result |
|---|---|
| Variance bound 16,384 for all | One unit is 0.07 with 2,400 workstations, and 1% of a fresh network's variances are under 0.04 |
| **Cover four times the initial values, for statistics only** | Chosen. Fresh networks keep their resolution; pretrained ones have a median variance of about 20 and need less |

Still refused by default: ResNet-50 at SGD 0.1 without warm-up, and raw intensities. With inputs scaled by 100 the
largest variance moved by 814 and 1,100 (ResNet-18 and the example), and by 194,000 and 111,000 when scaled by 1,000.
The refusal names the tensor, and `--tensor` raises its bound.

## Tied tensors

The canonical file repeats tied tensors, so that `load_state_dict` and positional clients need no special case. That
costs download size only; updates hold the values once.

## Speed

The first version widened 512 coordinates at a time into float64 buffers and ran one kernel for all dtypes. I expected
about 10 ms. The profile put 42% in widening, much of it slice bounds arithmetic. Alternating runs, F32, 5 million
parameters, one core of a busy machine, in milliseconds:

| Version | Encode | Apply |
|---|---|---|
| Tiles for every dtype | 25.5, 37.4, 19.3 | 25.1, 24.6, 22.2 |
| One pass for F32 over an array view, with one integer comparison for finiteness and bound | 10.9, 6.4, 8.0 | 16.2, 13.6, 11.3 |

The array view alone shows in the dtypes that still use tiles, in runs that were not alternated and had different load:
encoding BF16 went from 21 to 13 ms and F64 from 20 to 13 ms. Later F32 runs took 5.2 to 5.4 ms and 7.2 to 10.4 ms.
Encoding then moves 60 MB at 11 GB/s, and 1.2 ms on 8 cores is under 0.1% of a 4 s round, so vector code was not tried.

## Steps below the spacing of a 16-bit dtype

Rounding to nearest kept 22% of a small mean update of a BF16 model, and nothing of a step of a tenth of the spacing.

| Option | Result |
|---|---|
| An F32 copy of the model on each validator | Exact, but another artifact to retain, fetch and roll back. Not built |
| An independent random threshold in each round | Unbiased, but the error is a random walk. Not built |
| **A pseudorandom threshold for each coordinate that advances by the golden ratio in each round** | Unbiased, and over 50 such steps no coordinate is more than 3 spacings off |

## Vector kernels

Clipping and noise made encoding a third of an agent's CPU time, and the rounding above made `ApplyAggregate` nine times
slower for 16 bits than for F32. A branch on a random value was the largest part of both: the clamp of the noise, and the
choice between the two neighbors. Milliseconds for 5 million parameters, one run of `BenchmarkRound` on one core of a busy
Zen 5; Apply includes `ComputeNorm`:

| dtype | Encode, scalar | Encode, AVX2 | Apply, scalar | Apply, AVX2 |
|---|---|---|---|---|
| F32 | 74 | 45 | 16 | 13 |
| F16 | 122 | 46 | 143 | 33 |
| BF16 | 52 | 47 | 123 | 33 |
| F64 | 103 | 76 | 46 | 36 |

The kernels have 256 bits, because most workstations lack AVX-512, and because four lanes are the four partial sums that
`sumFloatSquares` already had, so validators with and without them compute the same bits. Each portable loop continues
where its kernel has stopped. A call with one element therefore is the reference, and the tests need no switch.

I expected 15 ms for encoding F32. Of 40 ms, reading both models twice takes 9, AES-256 for two words a coordinate 8, and
the quantile table 6, which stays scalar because `archsimd` has no gather. Sharing random bits between coordinates would
save 2 to 3 ms but correlate their rounding errors, so it was not built.

Three alternating runs against b92a03e, which had simpler noise and rounded to nearest, on a machine that ran nothing else:

| dtype | Encode, b92a03e | Encode, AVX2 | Apply, b92a03e | Apply, AVX2 |
|---|---|---|---|---|
| F32 | 61, 39, 39 | 34, 35, 37 | 21, 15, 14 | 9.7, 9.7, 7.8 |
| F16 | 99, 88, 84 | 39, 39, 50 | 51, 49, 48 | 22, 21, 22 |
| BF16 | 48, 47, 47 | 39, 39, 39 | 38, 39, 38 | 20, 22, 21 |
