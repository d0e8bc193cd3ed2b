# Queries

## Problem

The ledger added integers exactly, but every tensor was a clipped, weighted mean of differences. Workarounds gave a mean age of 0.34, and 1.7 patients of 1,600.

## One layout

| Option | Result |
|---|---|
| Python implements each kind of question | Rejected on paper: two layouts that can drift apart |
| Go compiles the questions to tables of axes and products, and the trainer only sums those | Chosen. The trainer names no statistic. `query.Decode` compiles again and requires the same bytes, and both languages' tests read one golden file |

The ledger does not read a definition, so a proposer could pair it with a manifest whose bounds are too low for the noise. `study join` refuses that, and so does each workstation, because another program can sign a consent.

Bins use the unrounded value, or a score of 0.4996 would pass a threshold of 0.5. Edges take the column's float type, because 0.7 in float32 is below 0.7 in float64.
The CSV reader of pandas fills a short row with missing values, so the file goes through Arrow's. A line of only delimiters would have counted as a patient.

## Exact sums

The plan was a unit of 1, with digits once a total can exceed 2²⁶. A total's size depends on the roster, and the update's length must be known before it.
So every element has digits of 3 bits, as many as its bound needs: 9 for a count and up to 21 for a square. With at most 2¹⁹ integers, 1,024 members fit one
batch of the norm proof, and no budget depends on the roster or a weight. The price is 36 bytes for a count. The carries are random, as in
[units-and-digits.md](units-and-digits.md#digits). A total beyond 64 bits is marked, and the reader refuses it.
A variance is computed in big integers, because float64 cancels if the values are far from the column's center.

## Noise

A row changes one element of each of T tensors by at most the tensor's bound. The encoder divides by bound·√T, so the row's norm is at most 1, and the trainer
sends the same integers under both policies. Subtracting the center of a column halves the bound of a sum, and quarters that of a square.

The patient mechanism weights by the sample count, which is public and which the ledger caps. That would publish each site's number of rows, bias the total and earn
credit. Every workstation has the weight 1 instead, which stands for `max_rows` rows in the budgets. The round writes the noise's deviation into the result, so an offline reader needs no roster.

Intervals are percentiles of 999 replicates, each with the noise added again. Cells are not clamped before a statistic, which would bias it. With 20,000 rows, a deviation of 24
and 100 trials, 32 kinds of statistics had a coverage of 0.933 to 0.980. Quantiles, median survival and AUROC had 1.000, because their intervals also cover the bins.
The log-rank test adds the simulated covariance of the noise to its own. It rejected 3 of 200 true null hypotheses at 5%, so it is conservative. Pearson's test is omitted under noise.

### Small groups

A ratio has an interval only if at most 24 replicates leave it undefined. For a group about as large as its noise, that selects the releases in which noise has raised the
divisor. All figures have a deviation of 24. The first three rows count intervals that hold the exact value, among those shown.

| Statistic | Before | After | Change |
|---|---|---|---|
| Greenwood's standard error, 150 rows | 30 of 45 | 45 of 45 | If any replicate is undefined, the interval spans all others. This one then has no upper bound |
| Survival, 150 rows; a ROC curve's specificity, 150 rows | 60 of 69; 14 of 20 | 69 of 69; 20 of 20 | The same wider interval |
| Median survival, two arms with 10 rows in all | 106 of 120 | 120 of 120 | An undefined curve had counted as one that stays above a half. It now gives a lower bound |
| False rejections of the log-rank test at 5%, with arms of 4,950, 50 and 0 | 23 of 200 | 10 of 200 | Clamping the numbers at risk had overstated a small arm's expected events. The scores now use them unclamped |

With the wider interval alone, the standard error of arms of 5 and 25 patients held in 3 of 8 cases, hence the missing upper bound. The unbiased scores alone rejected 1 of 200
true null hypotheses for two equal arms. Differences of replicates with opposite noise remove part of the overstated variance, and give 2 of 200, so the test stays conservative.
The other statistics were checked with 10 to 1,500 rows in 60 releases each. In 1,200 releases each of 10, 50 and 100 rows, the shown means, variances, Dice scores and shares
of a confusion matrix had a coverage of at least 0.947. One count, the total of that matrix, had 0.925 at every size. The cause was the error of 999 replicates with fixed seeds.

### Coverage of each statistic

Averages over a kind had hidden single statistics, so each was counted alone, in 400 releases of all nine kinds with 30, 150, 500, 2,000 and 20,000 rows. The lowest were repeated with more releases.

| Statistic | Before | After | Change |
|---|---|---|---|
| The total of a confusion matrix | 0.937, computed from the intervals' offsets | 0.948 and 0.951, in 8,000 releases each | The replicates' seeds follow from the release. Their error then averages out, and readers still agree |
| Greenwood's standard error, 250 rows | 2,948 of 3,181, with the new seeds | 3,163 of 3,181 | No upper bound within 4.5 deviations of the noise. Between 3 and 4 no replicate is undefined, but showing the point still selects the noise |

The log-rank test keeps its fixed seeds. In seven designs of 2,000 releases, it rejected 1.3% to 4.8% of true null hypotheses at 5%. Seeds from the release gave 1.4% to 5.3%,
and 1 of 200 in the test that expects at least 2.

## Small cells

| Option | Result |
|---|---|
| Blank the small cell and a second one | Rejected on paper. Another question's total or mean gives it back, and the joint table of two questions is unknown |
| Blank each table that has a small cell | Rejected on paper. Every curve and most histograms have one |
| Round counts to the nearest 5 | Rejected on paper. 13, 13 and 1 show as 15, 15 and a total of 25, which only 1 fits |
| Bands that start at multiples of 10, and means rounded by what 10 rows can move them | Chosen, once any count is small |

In 10 cohorts with all totals and means around a group of 3 patients aged 70, the export also fitted 3 to 9 group sizes, and a range of at least 15 years. That is a test, not a proof.
The first version of that test required that a neighbouring count and an age 10 years away fit too. 9 of 40 cohorts failed it at the edge of a rounding step, and it was replaced by the search over all sizes and ages.

A second model reproduced those 9. Both versions keep the other 400 rows fixed, so they describe a reader who knows all of them. For that reader the leak is real: in the worst cohort
only 3 or 4 patients aged 67 to 74 fit. Any deterministic rounding has such edges. The test now also models a reader of the export alone, by searching for other rows with the same export.
In all 40 cohorts, 2 and 4 patients fit, and so does the age 60 or 80. A draft required both ages, and one cohort failed it: its three variances lie near edges, and the width of
an interval bounds one of them further, which by a rough calculation excludes 80. So an export can bound a small group's distance from the mean.
It can even determine a count, at the edge of a band ([details](bug-suppressed-cells-can-be-recovered.md)). The export's note had denied that.

A survival curve computed from banded counts was wrong twice. Bands rounded down gave a curve up to 0.12 too high, and curves from the bands' limits did not bound the true one.
The export now rounds the true curve. Its steps grow as the number at risk falls, which let it rise from 0.2 to 0.3, so each estimate is limited to the earlier ones.

## Measurements

All are from one shared machine with 32 cores, at load averages of 200 to 420.

| Case | Time |
|---|---|
| `BenchmarkQuery`: 60 validators, 2,400 workstations, 3 million rows and all nine kinds. From the start of the last upload to the printed, correct answer. On 8 cores | 9.0 s, after uploads that took 80 s |
| The same on all cores, at the load 417 | 13.6 s, after uploads that took 7.5 s |
| Reading and summing 3 million rows of 11 columns: Parquet | 1.6 s |
| CSV of 125 MB, parsing each cell | 10.3 and 13.0 s, in 1.9 GB |
| CSV, parsing each distinct text | 6.1 and 6.2 s, in 1.1 GB |

The target of 10 s was met in one of the two runs. A run of three queries on one ledger timed out: on a ledger whose study 0 is idle, a query can wait for its whole `training_time`,
although all its workstations are ready. No run had an idle machine.

That wait depends on the time of day: study 0 gets the round if its `round_period` makes it due before the query. With a period of 2 minutes and 5 hospitals, the timeout
repeated, because the benchmark's `training_time` equals the default `--timeout` of 5 minutes. The schedule is as documented, so the benchmark now pauses study 0.
