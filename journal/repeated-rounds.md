# Repeated rounds, and public clipping

## Problem

Without noise, clipping was the largest difference from plain averaging, and only the clipped workstation could see it. Scripts on real processes showed:

| Case | Before | Now |
|---|---|---|
| A regression that starts at zero: relative error of the first applied model | 0.98 | 9·10⁻⁸ |
| A warm-up from a thousandth of the learning rate: applied rounds with under half of the update | 8 | 0 of 23 |
| One site with ten times the update | Clipped by 60% in every round, unseen | Clipped, and counted in each `round_result` |

The first row needs the repetition with the first reports, and the second the rise by 16. Members and standbys also had no say in the limits, because reports travelled in dropout notices.

## Who says that a limit was too small

| Option | Result |
|---|---|
| Compare the reported levels with the limits | The first limit of a tensor follows the model's values, which execution cannot read. Levels are also rounded up, so fitting updates would repeat |
| **The signed `is_clipped` flags, by weight within each hospital** | Exact, and no gateway can alter them. Updates from `MaskEncoded` are never clipped, so benchmark rounds publish |

The design asked for all but f reporting hospitals, and at least f+1. With one of four hospitals absent, a faulty one and one honest outlier are both. So the minimum is f+2.
The price is that a faulty hospital can then prevent a repetition, which leaves public clipping. With exactly 3f reports and f ≥ 2, f faulty hospitals beside f honest outliers still suffice.

Flags alone could repeat for ever: an element's own limit, or a level that tensors share, clips at any level. So a repetition must also give a first level or more than double one.
Asking only for any rise was rejected on paper, because among 2,048 noisy reports some tensor sets a record in most rounds. No level falls in a repetition, and none exceeds the honest reports.

## The level follows the (f+1)-th largest report

Before, a level stayed anywhere between the (f+1)-th smallest and the (f+1)-th largest report. With 600 reporting hospitals, a rising level would stop just above the 20th smallest.
Now at most f hospitals exceed it in a steady state, and it is still within the honest range. f hospitals can raise it to the largest honest report.

## Reports in batches

A batch states the median of all reports that its gateway has so far. The median of its own members would have shown each workstation of a small batch.
The first batch can still show one workstation. Waiting for a majority was rejected, because a hospital with many dropouts would never report.
A hospital no longer repeats its last report for 16 rounds: that made up for the notices outside the quorum, and all batches count.

## The agent submits the same file again

A trainer is told `finalized` before the round's result. If it sends increments once, steps a local schedule or spends a privacy budget, a second task would lose or double that.
Telling trainers to watch `applied_round_count` would have left every existing one wrong. So the agent holds a credited file, and the repetition costs no training.
A file that was not credited is not held, since its trainer knows of the loss. The file is only in memory, so a restart between the two rounds loses it as any abort does.

## Weights in the log

The first version counted capped weights as sample counts above the roster's cap. A cohort's frozen weights broke that, and the auditor would have refused a valid log.
A contribution now states its weight where that differs from its sample count, which also makes the count of raised weights exact.

## Accuracy

`internal/testing/accuracy` has the kinds of [noise-by-model-kind.md](noise-by-model-kind.md) and of the former known issues, rewritten small. In 63 kinds, no score of any of 16 rounds is more than 0.1 points from plain averaging, and no applied update is clipped.
Before the [digits](units-and-digits.md), four F64 kinds were 0.6 to 80 points off. [F32 moments](bug-f32-moments-lose-small-entries.md) got digits later, after which all 66 kinds were within 0.01 points.

The demo's first updates had 0.7 to 1.8 times the squared limit, mostly in biases that started at zero, so its first round was repeated. Its biases now start random, and use at most 0.85.
Wider first limits for all models were rejected, because they bound what a faulty workstation can do in round 1.
