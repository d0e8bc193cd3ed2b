# An honest copy without its index was called tampered

- **Found by:** a model's trial of the audit commands.
- **Symptom:** `verify` exited 3 without `segments.jsonl`, with that file or `epochs.jsonl` cut short, and with an empty
  `checkpoint`.
- **Cause:** Without the index, `entries.jsonl` was read as the start of the log. A cut line counted as a false one.
- **Fix:** All are `incomplete`, and name the file. The index counts as missing if `entries.jsonl` is too short, and
  either an unlisted segment exists or the missing entries end at a segment boundary.
- **Test:** `TestTruncatedIndexFileIsIncomplete`.
