# Bins and bounds ignored the rounding to `decimals`

Found by a model's trial of queries.

**How it showed.** 40 values of 5.69999981 were in the bin [3, 5.7), with the mean 5.7. The same column as float32 Parquet went to the next bin. With `max = 100`, 100.04 was refused.

**Cause.** Bins used the unrounded value, [on purpose](queries.md#one-layout), although the manual says that values are rounded.

**Fix.** A value is rounded once, and bounds, bins and sums use that integer. A float32 first becomes its shortest decimal, so that 0.35 rounds as it does in a CSV file.

**Cost.** With 3 decimals, a score of 0.4996 passes a threshold of 0.5. A column with only bins can have up to 9 decimals.

**Tests.** `test_table_gives_the_same_sums_however_it_was_saved` and `test_float32_rounds_like_its_text`. A case of `test_invalid_value_names_its_column_and_row` now has 29.94 instead of 29.99, which rounds to the bound.
