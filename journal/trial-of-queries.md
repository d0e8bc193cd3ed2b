# A model's trial of queries

A model that had written none of it asked queries on 4 validators and a member, as processes on one shared machine. Its 6,000 generated patients were in three CSV
dialects, a Parquet file and a file without rows. They had negative values, values near 9·10⁹, 9 decimals, ties, zero times, empty groups, and categories such as
`NA`, `007`, `=1+1` and HTML. The references were pandas, SciPy, scikit-learn and lifelines on the pooled rows.

## Fixed

Each has a test that failed before the fix.

| Finding | Evidence | Fix |
|---|---|---|
| An unclosed quote in a CSV's last column dropped the following rows without an error | 2 of 4 patients were counted | If the file has more lines than rows, Python's strict reader checks its quotes |
| The last bin merged two integers, such as stages 3 and 4, or months 23 and 24 | Chi-square 0.56 with 6 degrees of freedom instead of 2.49 with 9. Survival at month 23 was 0.281 instead of 0.293 | Bins of one step give the maximum its own |
| An export gave small counts back through moments, because only the tables' counts switched protection on | The mean of an indicator gave 2 of 5,004 patients, and a covariance the cells of a 2×2 table | Each term's total from each bound counts as a cell. A protected correlation is suppressed if a deviation is below one step |
| A protected survival curve showed its banded counts as exact | 10 events for 3, and 0 for 2, without an interval | They have intervals |
| A patient whose values were all missing was dropped as a spreadsheet's unused row | 0 missing values instead of 1, in a file from `to_csv` | An empty row before the end is an error |
| `NA` counted as a category `Na` | 2 rows instead of 1 | Such a category must match exactly |
| A categorical float32 column put 0.7 in the bin below | | It keeps its type |
| `True` was a number in Parquet, and an error in CSV | | It is 1 in both |

The first check for quotes searched each cell for a line break. In one profile of 3 million rows, Arrow's compute functions then took 7.4 of 12.9 s, so it counts lines instead.
Counting an empty row as a patient, as pandas does, would have been as silent as dropping it. One at the end of a file was still dropped, because spreadsheets write those. It is now an error too, because a last patient without values has the same bytes.

## Checked

| Check | Result |
|---|---|
| Summaries, covariances, histogram, contingency, counts, Kaplan-Meier and log-rank | After the fixes, 369 of 369 values agree to 10⁻⁸ |
| Three classes and an empty one | The confusion matrix, precision, sensitivity and Dice agree |
| Saturated scores, 79% of them in the two outer bins of 0.001 | AUROC 0.793 (0.676 to 0.909) for 0.851. The manual now advises logits |
| 71 forms of one CSV file, before the fixes | None was misread, and 18 were refused |
| Sensitivity, by reading | A row changes one element of each of T tensors by at most its bound, and the encoder divides by bound·√T. Nothing detects several rows of one patient |
| Noise in 3,302 empty bins of one real release | A deviation of 26.5 ± 0.5, for a stated 25.5 |
| Intervals of that release | 95.7% of 635 hold the exact value |
| Intervals in 100 simulated releases with a deviation of 24 | 0.935 to 1 for each statistic with 2,000 rows. With 300 rows 0.91 to 1, except as below |
| A value out of bounds | The value and its row are in no validator's directory, log or copy of the ledger. Correcting the file was enough for the exact query. One with noise was answered without that workstation |
| `audit query` on a member's copy | The same answer. One flipped bit in the result, or an edited entry, is refused |
| An agent killed after its check-in, with a validator killed and wiped | That round published nothing, and a later one gave the right answer |
| Two sites with 3 million rows each, in a CSV of 395 MB and in Parquet | 16 s to the answer, on 8 cores at the load 35, with the slower check for quotes |

## Left

- With 300 rows, noise hides nearly all of Greenwood's standard errors, and only 61% of the 81 that remained held the exact value. The likely cause is selection:
  one is shown only where the noise has raised the number at risk. That was [fixed later](queries.md#small-groups).
- An export without a small cell is exact, so two questions with close edges can differ by one patient. The manual says so.
- A German `1.234` reads as 1.234 without `--decimal-mark`, and a row of totals within the bounds counts as a patient.
- Both open issues of [the review](review-of-studies.md#fixed-later) stay. A deadline needs a due time for a study without a task. Binding a cohort at a hospital's consent
  needs a record of withdrawn consents, because a hospital can leave during the release, and a new oracle in the simulator. Neither is a small change of the state machine.
