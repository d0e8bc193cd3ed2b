# `--run-config` misread a comma or a `#`

- **Found by** a model's trial of the agent's fixes.
- **Symptom.** `a=1, b=2` gave `a` the text `1,`, and `a=1#c b=2` dropped `b`.
- **Cause.** A comma counted as part of an unquoted value, and the TOML parser took `#` for a comment.
- **Fix.** Pairs that are separated by commas are refused, and an unquoted value with `#` is text.
- **Test.** `test_run_config_argument` and `test_ambiguous_run_config_is_refused`.
