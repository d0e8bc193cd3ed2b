# The first of two models of one round was not retained

**Found by** a model's trial of earlier leads.

**Symptom.** Two model proposals reached a quorum in one round. Both were reported as applied, but no validator kept the first.

**Cause.** The end of a round passed only its last replacement to retention.

**Fix.** In protocol 4 the second replacement, and each proposal after it, waits for the next round. Retaining both at once was rejected:
the first would never open a round, so no validator would store its manifest.

**Test.** `TestSecondModelOfARoundWaitsForTheNext`.

**Cost.** A change of execution. Such proposals apply one round later.
