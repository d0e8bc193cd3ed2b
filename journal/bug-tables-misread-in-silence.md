# Tables were misread in silence

Found by two models' trials of `fedledger-statistics`. [An earlier trial](trial-of-queries.md#left) had listed the numbers, the totals and the repeated patients.

| How it showed | Cause | Fix |
|---|---|---|
| Two quotation marks in a tab-separated file dropped 60 of 400 patients | CSV quoting joined the lines between them | A row of which two lines are valid rows by themselves is refused until `--quoting` decides |
| A German `3.250` was 3, and the mean 2,107 instead of 2,700 | The point was the default mark | It is refused if 3250 is within the bounds and no other value shows the mark. With `--decimal-mark`, the other mark separates thousands |
| A row of totals was a patient | | A label such as `Total` in a column of IDs, or once in the last row, is refused |
| Several rows of one patient counted, also for epsilon | | `--id-column` refuses them. With noise the first counts |

A column named `id` is no default, because it often numbers a site or a visit; [`patient_id` is](bug-repeated-patients-needed-an-option.md). Without one, repeats and a total without a label are ordinary rows.
Comparing the last row with the column's sum was rejected on paper: 1, 2, 3 are also three patients.

A second trial found two faults of the first fix. Any unused first column counted as labels, which dropped 802 of 1,200 patients with a total or subtotal resection. With noise, `"1,500"` in a file with commas was 1.5, and 2.125 between tabs was missing.
The header now decides both: by the first column's name, and by the delimiter.

## Quotes

Take a line that opens a quote, N whole rows, and a line that closes it. From a program that quotes, that is one patient with a long note, and must count at most 1. From one that does not, it is N + 2 patients, and
must count at least N. No reader can do both, and with noise it cannot refuse. `--quoting` selects a reading, which then has the sensitivity of one row for all files of its format. Without it, [the header decides](bug-rows-decided-the-quoting.md).

The first fix read every file with commas as quoted. A second trial then moved a count by 100 deviations with the notes `"big lesion` and `scar of 2"`, which ordinary data has, whereas a note that consists of valid rows is rare.
A third trial then pasted a diary of 90 valid rows into one note, which counted 91 times. Guesses from the rows were then given up.
Requiring the option for each query with noise was rejected on paper, because it would refuse every existing command.

## The reader

Arrow's reader cannot start again after a malformed line, and Python's had only checked its quotes. Python's now reads alone, so no two readers can disagree.
For 3 million rows of 11 columns, that costs 5.9 and 6.3 s of CPU in 1.4 GB, instead of 1.7 and 2.3 s in 1.0 GB, on a shared machine. Parquet is unaffected.

Of 74 variants of one file, 51 gave the same exact sums, 4 had changed values, and 19 were refused with their cause. With noise, 6 differed with a warning, and 7 were refused for their header.

**Tests.** In `test_table_command.py`: `test_stray_quotes_drop_no_patient`, `test_point_between_thousands_needs_a_decimal_mark`, `test_only_the_header_decides_the_decimal_mark_of_a_noisy_query` and `test_row_that_is_no_further_patient_is_not_counted`.
