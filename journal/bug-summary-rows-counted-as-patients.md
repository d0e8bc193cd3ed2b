# Summary rows counted as patients

Found by a model's trial of the clients, after [the fix for totals](bug-tables-misread-in-silence.md).

**Symptom.** Rows labelled `Mean`, `Min` and `Max` under `patient_id` gave a count of 92 for 80, and a `Total` in a Parquet file a mean of 20 for 10.5. Both answers said that they were exact.

**Cause.** Only labels of sums were known, and without `--id-column` only in the first column of a CSV file.

**Fix.** The labels include means, extremes, deviations and counts. They apply to both formats, and to a patient's ID in any column. `Min`, `Max` and `N` are no labels in a column of names.

**A bug of that fix.** A second trial showed that a first column `site_id` with the code `SD` lost half of its patients. Outside a patient's ID, labels other than sums now count only at the end of an exact query's table.
An unused first column of a Parquet file is read only if it holds text, because an unknown time zone had crashed the reader. A `Total` below the codes `Y` and `N` had also ceased to be refused. All three have tests that failed.
A third trial showed that an unknown last label, such as `Range`, then hid a `Mean` under `id`. There an exact query now refuses each label that occurs once.

**Limit.** With noise, a `Mean` under a first column `id` or `Nr` counts as a patient. A summary row without a label, or with one in another language than English or German, still counts.

**Test.** `test_summary_rows_are_no_patients` in `python/tests/frameworks/test_table_command.py`, which failed before.

## Durations

The same trial's reading showed that a Parquet duration was read as a count of its unit, so a query with noise clamped every time to `max`. It is now no number, as in a CSV file.
`test_duration_is_not_read_as_a_number_of_its_unit` failed before.
