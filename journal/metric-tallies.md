# Metrics as votes in random slots

## Problem

A metric was two coordinates with 2% noise. Both of its limits were known on paper and documented, and no test attacked them:
the simulator had no metrics, and the promise check tests sums. Written as attacks on 4 workstations:

| Attack | Before | Now |
|---|---|---|
| Read a lone report from the raw aggregate: error relative to a guess | 0.087 | 0.53 |
| Subtract two rounds | 0.11 | 0.53 |
| Either, on a victim with four times the others' weight | 0.053 | 0.53 |
| Lower an honest loss of 1.6 of 2, where a quarter of the weight allows 1.2 (no noise) | 0.70 | 1.2, or unpublished |

## Bounding the influence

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

## Noise

A difference of two rounds has 5 honest draws, and the mean of 4 has half the deviation of one. The attacker's error is thus always
4.5 times the mean's, and no encoding avoids that: noise that cancels within a roster also cancels in each of the two aggregates.
A relative error above 0.5 for a uniform score needs 17% of the range, so the mean of 4 now has 4% in place of 1%. A narrower
declared range reduces both. The example declares `accuracy:0.5:1`.

The noise is uniform, because votes need a bounded interval and clamping Gaussian noise to the range would bias a score near 1.
That interval is 0.31 wider than the range at each end, which is where the factor 1.31 on an attacker's weight comes from.
