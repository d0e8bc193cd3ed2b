# Ordinary CSV and Parquet files were refused

Found by two models' trials of `fedledger-statistics`. One such site blocks an exact query.

| File | Cause | Fix |
|---|---|---|
| A line break in a quoted name of the header | One line was read | The header is a CSV record |
| One column with decimal commas | A tie between delimiters chose the comma | One column has no delimiter |
| Categories 0 and 1 as `1,0`, `1.00` or a Parquet decimal | Only `.0` was removed | A text matches the only category with its numeric value. That first merged the ICD-9 codes 0410 and 410, so leading zeros, exponents and the trailing zeros of a fraction stay significant |
| A note above 128 KiB, with a false reason | The limit of Python's reader counted as an open quote | The limit is 2 GiB |
| `"big" lesion`, once the file ended with a blank line | A second reader ran if lines outnumbered rows | There is one reader |
| A Parquet dictionary with an unused level `>89` | All levels were checked | Only rows are |

**Tests.** `test_table_gives_the_same_sums_however_it_was_saved` and `test_only_column_may_have_decimal_commas`.
