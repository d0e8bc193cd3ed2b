# One row removed its workstation from a query with noise

Found by a model's review of the privacy rules, and shown on real processes.

**How it showed.** With epsilon 1 and 4 × 1,000 rows, the count was 4,001 without a patient aged 101 and 3,023 with that patient, at a deviation of 9.3.
The log named the absent workstation, and the query's author chooses the bounds, the categories and `max_rows`.

**Cause.** The trainer raised on an invalid row under both policies, and `parseSums` refused sums beyond `max_rows`.

**Fix.** With noise, each row's part of the sums depends on that row and the header alone, and nothing raises after the header. The count was then 4,009 at a deviation of 8.8.

| Path from one row to a failure or to other rows | Now |
|---|---|
| Bounds, categories, texts that are no number | Clamped, or missing |
| Row `max_rows` + 1 | All rows count. The agent's projection to the norm `max_rows` adds no sensitivity. Truncation would have doubled it |
| A sum beyond 64 bits | It saturates |
| Invalid bytes in CSV or Parquet, a lone surrogate, a list or an integer of 5,000 digits in a frame | Missing |
| Removing a repeated ID from a Parquet column of views, or decoding a UUID, as a second trial found | The schema alone converts each column to a plain type first |
| A wrong number of cells | The line is ignored. Counting it would count each fragment of a note with unquoted line breaks. R's row names give every line one cell more, so those are removed instead |
| An unclosed quote | That line is read alone, and the reader starts again after it |
| `pandas.factorize` lets a first `True` stand for every 1, and ends a string at a NUL | Cells are told apart by their texts |

A refusal for the workstation's own benefit must come before it takes part, so `--check` runs the same code on the output of `study show --json`.

**Cost.** A wrong table now biases a noisy answer, with a warning on the workstation, where it had been left out. No interval covers that.
[A file that does not have its header's format](bug-rows-decided-the-quoting.md) needs `--quoting`.

**Tests.** `model.TestRowBeyondMaxRowsMovesNoisySumsByAtMostOneRow`, and the tests of neighboring files and frames in `test_table_command.py`.
`model.TestSumsBeyondTheBoundAreRefused` lost its noisy half, which had asserted the refusal.
