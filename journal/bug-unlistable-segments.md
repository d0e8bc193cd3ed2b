# An unreadable `segments/` directory prevented every start

- **Found by** a model's reading of the store, and reproduced with injected errors.
- **Symptom.** With EIO on the listing of `data/segments`, the validator exited with `storage failure` at each start, although it survives EIO on each file there.
- **Cause.** The removal of temporary files and `ListSegments` ignored only an absent directory.
- **Fix.** EIO gives the names that were read. The start then verifies each unlisted segment by its name, and refills only the damaged ones. Other errors still stop it.
- **Test.** `TestUnreadableSegmentDirectoryIsDamageAndNotAFailure`.
- **Cost.** Such a start reads all unlisted segments. If the directory cannot be written either, the next sealing is a storage failure.
