# With noise, the rows decided how quotes were read

**Found by** two models' trials of the [earlier fixes](bug-tables-misread-in-silence.md#quotes).

**How it showed.** A valid CSV file whose one note ended in whole rows counted that patient once for each line. The rule that caused it had been added because two stray quotes joined 500 patients.

**Cause.** Without `--quoting`, the reader chose a reading for each such block from its lines, so no format had the sensitivity of one row.

## Fix

Only the header and the option decide. A header with tabs and no quote has one row in each line, as the standard for tab-separated values says. Any other has the quoting of RFC 4180.
Each file of its format now has the sensitivity of one row.

A file is refused if quotes may join its rows and a further quote is malformed. That needs no query, so it comes before a trainer on the socket connects, and in `--check`.
A command starts after the check-in, when a refusal would reveal the row.

## What no reader can do

Let G be a line that opens a quote, N plain rows, and a line that closes it. G is one patient of a valid file, so it must count at most 1. From a writer that does not quote, G is two patients away
from the N plain rows, so it must count at least N − 2. The bytes are the same. Two stray quotes between commas therefore join rows again, as in the last release, unless `--quoting none` is given:
the trial's count of 4,000 was 3,510, and 4,008 with the option. `--check` reports the block. A quoted note of whole rows between tabs is the same case, and needs `--quoting csv`.

| Alternative | Why not |
|---|---|
| Require the option if the header has a column that the query does not read | It is safe for both writers, but refuses nearly every existing command, also that of `examples/cohort` |
| Require it if such a column has a name like `note` | Built and removed. It guesses too, and refused a valid variant that only added a column `Remarks` |

Of 42 variants of one file with noise, 27 gave the same sums, 7 had changed values, 2 differed with a warning, and 6 were refused for their header.

**Tests.** `test_cell_with_a_pasted_table_is_one_patient`, which was an expected failure, and `test_malformed_quotes_that_may_join_rows_are_refused_before_the_trainer_connects`.
`test_stray_quotes_drop_no_patient` needs the option for commas now, and `test_stray_quotes_between_commas_drop_no_patient_without_the_option` expects that failure.
