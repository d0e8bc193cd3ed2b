# Killed backups left partial files for good

- **Found by:** a model's trial of backup and restore.
- **Symptom:** Each killed incremental backup left a hidden partial archive.
- **Cause:** A new file deleted only the partial files of its own name, and each archive has a new name.
- **Fix:** A backup locks its partial file, and deletes the unlocked ones in its directory. That covers full backups
  with dated names too, and spares concurrent ones.
- **Test:** `TestOutputFileDeletesOnlyAbandonedPartialFiles`.
