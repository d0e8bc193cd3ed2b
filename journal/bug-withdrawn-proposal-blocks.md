# A withdrawn model proposal blocked the next one

**Found by** a model's reading of package `governance`.

**Symptom.** After `governance withdraw`, the hospital's next model, rollback or pin was refused until the round ended, because it "has the open proposal".

**Cause.** A withdrawn proposal stays in the list until the end of its round, and the limit of one did not look at its outcome.

**Fix.** Protocol 4 does not count it there. It still counts toward the limit of 8, which bounds the state.

**Test.** `TestWithdrawnProposalDoesNotBlockTheNext`.
