# `doctor` named fixes that failed for a damaged key or genesis file

- **Found by:** a model's trial with damaged files.
- **Symptom:** `genesis install` refused to overwrite the file, and `restore` changed nothing, because no backup holds a
  share key.
- **Cause:** The advice fitted only a lost file.
- **Fix:** It says to move the file away, and what replaces each kind.
- **Test:** The script `damaged_service_files.sh` in `cmd/fedledger`.
