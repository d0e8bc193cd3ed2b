# The code 250 counted as the category 250.00

**Found by** a model's reading of the [fix for 0410 and 410](bug-ordinary-tables-were-refused.md).

**How it showed.** The cells `250` and `250.0` counted as the category `250.00`, and `250.00` as `250.0`. These are different ICD-9 codes, and the last release refused them.

**Cause.** Trailing zeros were significant only if the value was no integer.

**Fix.** A category with a decimal point needs the same digits. The last release also took `250` for `250.0`, and that stays, because a spreadsheet saves a dose of 1.0 as 1.
An exact query refuses it if another cell of the column has kept that zero. With noise, no cell may depend on another.

**Tests.** `test_code_does_not_match_a_category_with_its_numeric_value` and `test_category_matches_the_integer_that_a_spreadsheet_saves_for_it`.
