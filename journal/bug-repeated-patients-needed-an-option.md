# Several rows of one patient counted unless an option named the ID column

**Found by** a model's [trial of queries](trial-of-queries.md#left).

**How it showed.** A table with a repeated `patient_id` counted each row, which multiplies that patient's epsilon. Only `--id-column` detected it.

**Cause.** The column was never taken from the header, because `id` often numbers a site or a visit.

**Fix.** A name that says whose ID it is, such as `patient_id`, `subject_id` or `mrn`, is the default, in CSV and Parquet. An exact query and `--check` refuse a repeat. A row without an ID still counts.
With noise the bug stays open, because [that default dropped distinct patients](bug-guessed-ids-dropped-patients.md).

**Cost.** A table whose patients share such IDs needs `--id-column=`. Without any ID, two rows of one patient have the same bytes as two patients, and so has a total without a label.

**Test.** `test_column_of_patient_ids_detects_repeats_without_the_option`.
