# A study's backoff ends too late or too early

Open, and no fix has been tried. **Found by** a model's trial of gateways, and by a review. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** A gateway reports a waiting study only for its own workstations. And the task's digest, whose change ends a backoff, covers each consent's signature.

**Expected to fail:** `node.TestWorkstationsThatHaveFailedOverEndTheBackoff`, `round.TestRepeatedConsentDoesNotEndABackoff`.
