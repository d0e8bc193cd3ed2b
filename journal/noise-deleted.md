# Why the default noise was deleted

This replaces every entry about the noise on updates and on metrics' values, including the bugs named `bug-noise-*`.
The last commit with that code and its tests is 1aee754.

## Problem

Protocols 2 to 4 added noise to each update, so that the difference of two aggregates would not be one workstation's update.
It had no privacy bound. Its size for each element came from guesses about what the tensor meant: counts, an embedding, a covariance,
weights under Adam. Each guess that closed a leak ruined another kind of model. At 3,200 lines, the README still listed 16 open issues about it.

Models' trials with 4 workstations found:

| Input | Result with the default noise |
|---|---|
| A mean age of 60 | 0.34 |
| A sparse table of counts | Up to a fifth of the counts moved to empty cells |
| A network of 658,000 elements | An error of 0.68 times the mean update, against 10⁻⁴ without noise |
| A Dice score that rose by 0.01 a round | `best` marked 0.897 while the latest model had 0.974 |

## Options

| Option | Why not |
|---|---|
| More special cases | Each of the last ten had needed another |
| Less noise | If results are within τ of the mean of n updates, two results give one update within 2nτ. Noise that hides an update of four is visible in their mean |
| Secret random weights | Four rounds give the part of an update outside the span of the other three, with an error of 2·10⁻¹⁵ |
| No noise, and a policy that the founders choose | Chosen |

The deletion has a cost. The noise did stop the exact recovery from two rounds: its error was 2.3 times the victim's distance
from the common fit, and is now 2·10⁻⁶. The three differencing tests asserted that protection, and went with it.

## What stays

- **The noise on a metric's weight,** up to a quarter, now whatever the settings. Weights are public, so an exact coverage would name the workstation without a report.
  That alone still moved the mean of four unequal sites by up to 0.03, three times the improvement that `best` had missed, and the simulator's check of the mean failed.
  So a third tally, of 64 KiB, has the exact weights, and a workstation without a report makes it invalid and adds a random number of votes.
  The noise thus counts only in a round with a missing report. Validators now learn how many workstations have not reported, so a
  workstation that never reports is named by a round that it misses. That round also gives its whole update.
- **Element limits,** which `noise_ratio=0` used to switch off for weights, and **`truncateNearZero`**.
- **`legacy_metrics.go`.** Evaluations of protocols 3 and 4 are log entries that depend on the noise's variance. Nothing else
  is needed for replay: a result holds the digest of its model, and an upgrade fails the open round, so no validator applies an aggregate of an earlier protocol.
