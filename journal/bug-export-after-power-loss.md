# After a power loss, an export omitted entries without notice

- **Found by:** a model's review of the backup code.
- **Symptom:** `export-log` of a validator that had not restarted lacked the last block's entries, and reported none as
  omitted. A backup held that block, but stated too few entries, by which operators choose among backups.
- **Cause:** Only blocks are synced at once. The entries and the checkpoint follow with the next sync, and the commands
  read only those.
- **Fix:** Both commands execute the stored blocks. `export-log` counts their entries as omitted, since no stored
  checkpoint covers them.
- **Test:** `TestCountsIncludeEntriesThatOnlyTheBlocksHold`.
