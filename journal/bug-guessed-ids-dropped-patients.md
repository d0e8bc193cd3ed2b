# With noise, a guessed ID column dropped distinct patients

**Found by** a model's trial of the [default ID column](bug-repeated-patients-needed-an-option.md).

**How it showed.** 400 patients counted as 1.5 if an unused Parquet column `mrn` held lists, as 2.9 if a spreadsheet had saved their IDs as `1.23456E+11`, and as 204 if half had the ID `unknown`.

**Cause.** The column's name alone removed each row whose cell repeated an earlier one. All cells of a nested column have the same text.

**Fix.** With noise, only `--id-column` removes rows. A guessed column gives a local warning, and still fails `--check` and an exact query. A nested column is never guessed, and the option refuses it by its type.

**Why no default can do both.** Two rows with the ID `0` have the same bytes whether they are one patient or two with a placeholder. A rule on the number of repeats would let one row change whether many others count, and a refusal would reveal that row.

**Cost.** Without the option, a repeated patient again counts several times with noise, as in the last release. `test_repeated_patient_counts_once_with_noise_without_the_option` expects that failure.

**Tests.** `test_name_of_a_column_drops_no_patient_with_noise` and `test_nested_column_is_no_patient_id`, which failed before.
