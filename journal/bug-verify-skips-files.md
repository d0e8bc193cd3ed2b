# `audit verify` called a copy with forged files valid

- **Found by:** a model's trial of the audit commands.
- **Symptom:** A copy was `valid` with a forged `entries.jsonl` beside the true entries in `entries.jsonl.from-0`, with
  an extra file in `segments/`, or with a wrong hash in `segments.jsonl`. The documented `zstd` command then printed
  forged entries.
- **Cause:** `verify` read one file for each range of entries, and ignored those that an interrupted `compress` can
  leave. A full replay did not use the indexes.
- **Fix:** Each such file must repeat verified entries exactly, and is then named in a warning, so an interrupted
  `compress` still leaves a valid copy. Any other file in `segments/` is refused. Both kinds of index are compared with
  the entries.
- **Test:** `TestVerifyCoversEveryFileThatHoldsEntries`.
