# `audit sync` ignored a witnessed head before the end of the archive

- **Found by** a model's reading of the code. A model's trial of the operator's tools showed it after all validators had returned to older backups.
- **Symptom.** `sync` succeeded although a witness had cosigned another history, if that head was shorter than the last archived segment.
- **Cause.** The scan starts after that segment, and compared no earlier head.
- **Fix.** `sync` computes the root at such a head from its segment, as `statement` and `prove` do.
- **Test.** `audit.TestSyncComparesAWitnessedHeadBeforeTheEndOfTheArchive`.
- **Cost.** If that segment is archived, the verdict is `incomplete` until it is restored or the witness's file is current.
