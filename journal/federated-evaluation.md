# Evaluating the global model

The first part added metrics, server optimizers and rollback. The second replaced its encoding of metrics and their
noise, after attacks on both succeeded.

- [Federated evaluation, server optimizers and rollback](#federated-evaluation-server-optimizers-and-rollback)
- [Metrics as votes in random slots](#metrics-as-votes-in-random-slots)

## Federated evaluation, server optimizers and rollback

### Problem

A pretrained ResNet-18 trained at once, but nobody could see whether it improved, a new learning rate meant editing every
workstation, and undoing a round meant an export and a new proposal. The simulator and the promise check test sums, not use, so
neither could show this.

### Metrics

The options were compared by calculation; only the chosen one was built.

| Option | Result |
|---|---|
| Plain values in the check-in | Shows each workstation's value |
| A second secure aggregation | Needs its own masks, bounds and investigations |
| More coordinates with the model's noise | The deviation is 0.5/√d of the limit: 0.09 for 31 parameters, which drowns a metric, and 0.00015 for ResNet-18, which hides nothing |
| More coordinates with their own share of the budget and own deviation | Chosen. Masks, shards, the norm test and proofs only see a longer vector |

- A pair (score, 1 − score) gives the reporters' weight without a count, at a norm of at most 1. The pair (1, score) needs √2.
- The metrics' share is added to the reserved norm, not taken from the limit, so declaring a metric changes no clipping. Share 1/4,
  1/2 and 1 let a dishonest update be 2%, 10% and 34% larger, and have 4.6, 2.5 and 1.5 times √k its weight on one of k metrics. We chose 1/2.
  Removing that influence needs a range proof for each workstation in each round.
- Validators vote on the integer sums, and execution derives values, the best model and the alert, so all agree on them.
- With 4 workstations the best of 10,000 noisy scores is about 3.8 points too high, so a fixed tolerance of 5 points would alert
  on a constant model about once in 1,000 rounds. The tolerance therefore grows by four deviations.
- A false best score would keep the alert on for good. A rollback, which needs a quorum, starts a new comparison.

### Optimizers

- The state is an artifact whose digest is in the snapshot. In the snapshot itself, FedAdam would add 800 MB at 100 million parameters.
- F32 moments halve that against F64. After 8 rounds the distance to Flower's float64 result is 2.1e-7 (FedAvgM) and 8.4e-8 (FedAdam),
  for weights that moved by 0.14 and 0.015.
- On `examples/scans` with default noise, one run of 6 rounds gave 100% with FedAvg, 99.9% with FedAvgM, 99.9% with FedAdam at a
  learning rate of 0.003, and 56% at 0.001. So 0.003 is the default.
- Flower's bias correction has the exponent t + 1, where Adam has t. We follow Flower. Powers are computed by squaring.
- The first version sent FedAvg through the optimizers' buffer of differences. On an overloaded machine, three alternating runs
  varied by a factor of 2 to 3 and could not show its cost, so FedAvg got its own loop back.

### Rollback

The proposal names a retained model and carries its manifest, because execution cannot read artifacts. It states the optimizer's
settings, so approvers see them. It does not restore the configuration: a team often lowers the learning rate first.

### One model for each round

A rollback applies at the end of a round that has also trained a model, so two models had that round's number. The history
meant one and `export --round` the other, which was the damaged one.

| Option | Result |
|---|---|
| Label a restored model with the round that trained it | A proposed model has no such round, and old entries keep the other label |
| **The model with which the next round opened** | Right for every entry ever written. `round_open` certifies it, and the discarded result keeps its digest |

### The best model within noise

Any higher score was a new best, so noise of 8 points once preferred a model of 58% to one of 69%. That has a probability of 17%
in each evaluation. An improvement must now exceed the two deviations that `model history` shows, which leaves 0.8% (both
calculated). The cost is that the best model can be that much behind a slowly improving one. The deviation now includes the
coverage: with 3 reports of 4 it is 6% of the range, not 4%.

NaN counted as the worst value, for the sake of a diverged loss. But one undefined AUROC of four then turned 0.9 into 0.675. A
model whose loss is NaN everywhere now raises `FedledgerModelNotEvaluated` instead.

### The example

At a learning rate of 0.0005, 95% took 8 rounds and the whole study 15. At 0.002 it took 4 and 12. One clipped update of one
workstation in four, on the first convolution, took the accuracy from 98% to 18%.

With a limit for each tensor, that fault made the accuracy oscillate (52%, 82%, 93%, 86%, 81%), and after 13 rounds the drops
ended. The example now shifts a BatchNorm's running mean, to which training cannot adapt. With `bn1`, the accuracy fell to the
bottom of the range and stayed there, and the model of round 12 or 13 raised the alert in 4 runs of 4. With `layer4.1.bn2` it
was that of round 14, in one run.

### An oscillating model

That oscillation had 7 drops in 13 rounds and no alert, because any score that was not a drop reset the count. We simulated
10,000 studies of a constant model, each of 1,000 rounds with a deviation of 4% of the range:

| The count is reset within 5% of the best, plus | Studies with a false alert | Alert on the recorded oscillation |
|---|---|---|
| 4 deviations, as before | 1 | Never |
| **2 deviations** | 3 | At the seventh drop |
| Nothing | 210 | At the third drop |

## Metrics as votes in random slots

### Problem

A metric was two coordinates with 2% noise. Both of its limits were known on paper and documented, and no test attacked them:
the simulator had no metrics, and the promise check tests sums. Written as attacks on 4 workstations:

| Attack | Before | Now |
|---|---|---|
| Read a lone report from the raw aggregate: error relative to a guess | 0.087 | 0.53 |
| Subtract two rounds | 0.11 | 0.53 |
| Either, on a victim with four times the others' weight | 0.053 | 0.53 |
| Lower an honest loss of 1.6 of 2, where a quarter of the weight allows 1.2 (no noise) | 0.70 | 1.2, or unpublished |

### Bounding the influence

Only the last option was built.

| Option | Result |
|---|---|
| Discard a mean outside the range | The attacker knows the honest mean roughly, and aims inside the range |
| A larger share of the norm for metrics | Still 1.5·√k times the weight, for 34% larger poisoned updates |
| A range proof from each workstation in each round | An investigation's cost in every round |
| Totals for each hospital, and their median | Shows a small hospital's score |
| A histogram of scores, which must not be negative | Shows each score with its weight |
| **Unit votes in random slots of two counters** | An aggregate is a function of the two totals. Extra votes exceed the credited weight. A negative vote must hit an occupied slot, and at least e⁻² of them are empty |

Votes have a negligible norm, so the 10% of the budget that metrics reserved is gone, and so is the rule that ignored the metrics
of an aggregate above its budget. The cost is 128 KiB for each metric, 0.7% of a 20 MB update. With 4,096 votes in place of
16,384, rounding alone would have a deviation of about 1% at 2,400 workstations.

A second tally counts who reported. Without it, an attacker could cast the votes of those who did not.

### Noise

A difference of two rounds has 5 honest draws, and the mean of 4 has half the deviation of one. The attacker's error is thus always
4.5 times the mean's, and no encoding avoids that: noise that cancels within a roster also cancels in each of the two aggregates.
A relative error above 0.5 for a uniform score needs 17% of the range, so the mean of 4 now has 4% in place of 1%. A narrower
declared range reduces both. The example declares `accuracy:0.5:1`.

The noise is uniform, because votes need a bounded interval and clamping Gaussian noise to the range would bias a score near 1.
That interval is 0.31 wider than the range at each end, which is where the factor 1.31 on an attacker's weight comes from.
