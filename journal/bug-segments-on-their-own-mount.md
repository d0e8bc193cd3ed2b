# A validator failed if `segments/` was another file system

- **Found by:** a model's review of the store.
- **Symptom:** Writing the first segment was a storage failure with EXDEV. `restore` also refused a data directory that
  held only mount points.
- **Cause:** The temporary file was in `blobs/`, and a rename cannot cross file systems.
- **Fix:** It is written beside the segments. `restore` ignores empty directories and `lost+found`.
- **Test:** `TestSegmentsOnTheirOwnFileSystem`.
