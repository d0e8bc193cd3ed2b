# The count `5,000` enrolled 5 samples

- **Found by:** a model's trial of enrollment lists.
- **Symptom:** With commas and a column after `max_sample_count`, `5,000` was accepted as 5.
- **Cause:** The group `000` became the value of the later, ignored column.
- **Fix:** An unquoted count is refused if it and the following values read as one number with separators. Counting the
  values does not decide that, because a typed row may omit its last ones.
- **Test:** `TestCountWithAThousandsCommaIsRefused`.
- **Cost:** With commas, a count below 1000 directly before a three-digit value needs quotes.
