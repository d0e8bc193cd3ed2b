# The auditor accepted a rollback with a false round or manifest

**Found by** a model's reading of [the auditor's known limits](auditing-studies.md).

`verify` compared only the target's digest, so `valid` and a lineage could rest on a false round. Commands that started from the cache compared nothing.

## Cause

The set of earlier models grows with the log. It was kept out of the cached states, of which there is one for each segment.

## Fix

The cached *history*, which already grows with the rounds and is kept at most 8 times, lists each model with its study, round and manifest. Every command compares all four.
That adds one record of two digests for each applied round, and a linear search for each rollback.

Two exceptions remain. The upgrade from protocol 1 derives rounds and manifests, so for models of protocols 1 and 2 only the digest counts.
And a history that is [inherited](bug-earlier-cache-gives-tampered.md) in place of archived segments lacks the models of those segments.

## Test

`audit.TestRollbackRestoresAnEarlierModelOfItsStudy`, with `verify` and from a cached state after each entry.
