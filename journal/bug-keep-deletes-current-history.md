# `--keep` deleted the archives of the current history

- **Found by:** a model's trial of a return to older backups.
- **Symptom:** Each incremental backup deleted the previous one, while seven longer archives of the abandoned history
  stayed.
- **Cause:** Archives were ranked by their entry count alone.
- **Fix:** The latest archives stay as well, and the command warns while longer ones exist.
- **Test:** `TestLatestArchivesSurviveBesideLongerOnes`.
- **Cost:** Up to twice as many archives, until the log has outgrown the abandoned one.
