# An enrollment undid a revocation that was waiting

**Found by** a model's trial of the fix in [bug-enrollment-restores-revoked-key.md](bug-enrollment-restores-revoked-key.md).

**Symptom.** While a paused leader delayed `hospital revoke`, the unchanged list was enrolled again. Both commands succeeded, and the key went on earning.

**Cause.** Only the command looked for revoked keys, in the state from before either action was ordered.

**Fix.** The action marks each row whose key the command saw as active, and execution refuses the action if such a key no longer is.
Actions of earlier protocols have no marks.

**Test.** `TestEnrollmentDoesNotUndoARevocationThatIsOrderedFirst`.
