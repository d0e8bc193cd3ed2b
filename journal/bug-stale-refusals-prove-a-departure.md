# Refusals at different times counted as a departure

**Found by** a model's trial of the fix for added validators.

**Symptom.** Two peers returned to old backups one after the other, and a firewall dropped the dials to the first. A current validator deleted its shares and share keys.

**Cause.** Only an answered dial ended a refusal.

**Fix.** A refusal counts only if the peer has repeated it within 10 s.

**Test.** `node.TestRejectionsAtDifferentTimesDeleteNoSecret` failed before.
