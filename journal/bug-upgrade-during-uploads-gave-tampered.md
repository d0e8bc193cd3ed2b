# An upgrade during the uploads made an honest log `tampered`

**Found by** a model's trial of the operator's tools, before protocol 6 was released. One validator was restored from a backup during a
study's uploads, and the validators were upgraded in the same phase. `audit verify` then refused the log for good.

## Cause

The restored validator ordered a failure notice. The upgrade took any such notice as a sign that shares might have been released, and failed
the round. A failed round is a release, and the auditor requires of a release the survivors that only the close of the uploads checks.

## Fix

An upgrade during the uploads always aborts. Protocol 5 itself counts a release only after f+1 notices, and those end the round at once.
The first rule had also let one faulty validator end a query without an answer.

## Test

`round.TestUpgradeDuringTheUploadsIsNoReleaseAfterOneFailureNotice`
