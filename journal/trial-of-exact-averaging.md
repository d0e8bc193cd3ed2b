# A model's trial of exact averaging

A model that had not written the encoder or the repeated rounds trained new kinds of model on real processes: four validators, and four agents with
300, 400, 250 and 450 samples. Each ran beside plain federated averaging with the same seeds, in one to three runs.

## Kinds of model

| Kind | Applied rounds | Repeated | Largest difference of the score in any round, in points |
|---|---|---|---|
| Transformer with a head of zeros, AdamW | 14 | 0 | 0.25, one test image |
| U-Net with GroupNorm, Dice score | 14 | 0 | 0.09 |
| GAN with BatchNorm | 14 | 0 | 0.03 |
| BF16 weights | 14 | 0 | 0.25 |
| FedAdam, against its formula | 14 | 0 | 0 |
| Learning rate with restarts, over a range of 10⁴ | 14 | 2 | 0 |
| Running totals that jump tenfold | 10 | 2 | 0 |
| Gradual unfreezing | 14 | 1 | 2.3 in the round whose log shows one clipped update, otherwise 0.25 |
| Cox regression by Newton's method, in raw units | 10 | 10, then 1 | 50 before the first fix below, then 0 |
| The same with feature scales from 10⁻⁴ to 10⁵ | 10 | 7 | 34: a known issue |

Without clipping or a server optimizer, every element was within the initial bound of `model inspect`. The other bound, computed from each round's own update norm, was exceeded
up to 15 times after a fall of the learning rate, because a level only halves in a round. The help and the manual now ask for the largest norm of recent rounds.
`audit verify` passed each log, and `export --best` gave the right model for a score that rose by 0.01 a round and then fell.

## Bugs

**Levels ended at 2⁴⁰.** A Hessian with one feature near 3·10⁵, such as a platelet count, has a norm above 10¹³. It was clipped in every round, so Newton's steps were too long and diverged.
The log showed the clipping, but no setting could remove it. Levels now reach 2¹²⁸, which covers F32. The stored levels keep their meaning, and the range of a fixed `norm_limit` is unchanged.

**A restart lost the update of a repeated round.** The trainer had been told `finalized`, and got a new task, so a one-time increment was paid and never applied, without a warning.
With a `round_period`, a round ends at its deadline, so any restart in nearly the whole period did that.

| Option | Result |
|---|---|
| Store the file once the result says `repeated` | Covers only the moment before the next upload |
| Store it at every credit | Also covers a crash, but writes every unmasked update to disk |
| Store it when the agent stops, and ask for that round's result at the next start | Chosen. After a crash the trainer gets a task, as after any aborted round |

**The manual still credited metrics with the deleted noise,** as "a deviation of 18%" on a workstation's score.

## Known issues

**The range of an F64 tensor.** Its elements share one unit, 2⁻⁶² of its limit. The diagonal of the last Hessian above spans 18 decades, so its smallest element was about one unit. That is within the printed bound.
Element limits cannot help, because the first global values are zeros. [More digits](units-and-digits.md#more-than-four-digits) have since fixed it.

**Unequal weights with two mask layers.** The scale fell until the heaviest hospital fitted one batch, but founding assumes equal weights. These are the squared errors of heavy-tailed updates at half
their levels, through the real roster and encoder, with 60 hospitals of equal size:

| Tensor shapes | Workstations | One layer | Two layers | One hospital with twice the weight | With 4 times |
|---|---|---|---|---|---|
| MobileNetV3, 5.5 million | 24,000 | 0.43% | 0.57% | 2.2% | 8.1% |
| DeiT-Tiny, 5.7 million | 24,000 | 0.43% | 0.58% | 2.2% | 8.3% |
| ViT-B with ResNet-50, 98 million | 2,400 | 0.44% | 0.44% | 0.45% | 1.5% |

Founding for the worst weights would refuse 60 hospitals of 40 with 100 million parameters. [Split batches](split-batches.md) now cover these cases.

## The norm proof with the larger batch budget

Let g be a Gaussian of the sketch, made periodic in p. It is at least the plain Gaussian, so it gives a Chernoff bound on passing. Its Fourier coefficients are non-negative, and each further element or row
multiplies each term of E[g] by squared cosines. So removing elements only raises that bound, and one element covers every vector that contains it.
For 902 sizes from six budgets to p/2, the largest bound is 2⁻⁷⁴·⁸, against 2⁻⁷⁵·³ with the former budget. For p/2 it is 2⁻⁷⁶·⁶. Vectors of only smaller elements were not computed, and no person has reviewed this.

## What else passed

- Totals were exact through two or three repetitions with command, socket and Flower trainers, with two members, with a standby in place of a stopped validator, with a `round_period`, and with all agents restarted.
- A site with 50 times the samples and update was counted as clipped and capped in each round. The restarts and the running totals were as exact with two mask layers.
- The arm64 code of `internal/model`, `round` and `membership` has no fused multiply-add.
- Two changed tests were tightened: no case was left of an improvement within a metric's rounding error, and the demo's mean of 7/8 had 50 times its error bound as its tolerance.

Not tried: a scale above 2³⁰ on real processes, a repetition with a faulty hospital on real processes, and training after an upgrade.
