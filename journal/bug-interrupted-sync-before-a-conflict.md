# An interrupted sync and a conflict left the copy unusable

**Found by** a model's trial of the operator's and auditor's tools.

**Symptom.** A download stopped, and a quorum then lost its data. `sync` reported the fork, but `verify`, `statement` and `prove` stayed `incomplete` and advised another `sync`.

**Cause.** Only a completed download removed the entries after the checkpoint, and the conflict prevented each one.

**Fix.** A conflict moves them to `unverified.jsonl` in its directory. They are not deleted, because they may be the only copy of lost entries. The first fix still deleted them if the other history was longer, which a second trial showed. A resumed download with a wrong root now checks for a fork first, which reads the whole log once more.

**Test.** `audit.TestConflictAfterAnInterruptionLeavesAValidCopy` failed before.
