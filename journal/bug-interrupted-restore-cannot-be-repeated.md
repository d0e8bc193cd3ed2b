# An interrupted restore could not be repeated

**Found by** a model's trial of the operator's tools. After `validator restore` had failed on a write, the same command refused its partial data and advised `--include-data=false`, which exited with 0 and kept that data.
After a quorum's loss, the longest backup's entries could thus be left out.

**Cause.** It wrote into the final data directory, and could not tell its own files from a validator's. A kill after the last file also left the share keys that it must delete.

**Fix.** The file `RESTORING` is in the data directory from before the first write until the share keys are deleted. While it exists, the store opens for nobody else, and a restore without data is refused.
A repetition keeps the files that equal the backup's, and writes the others. Any other file there is an error.

**Options not taken.** A staging directory cannot be renamed onto a mount point, which a data directory often is. Deleting the remains would destroy old data that an operator had copied back meanwhile.

**Cost.** Two more synced file operations, and one read of the existing files in a repetition.

**Test.** `operator.TestRestoreCanBeRepeatedAfterAFailedWrite` failed before. Of 60 real restores that were killed at a random time, 25 were left unfinished, and one repetition completed each.
