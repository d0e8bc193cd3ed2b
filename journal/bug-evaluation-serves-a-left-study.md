# An evaluation served the model of a study that the hospital had left

**Found by** a model's trial of the operator's tools. A member joined a query that evaluates a model of `lung`, and left `lung`. Its agent still got that model.

**Cause.** Only the join of the query checked the consent to the evaluated study. Each download checked the query's consent alone.

**Fix.** A download of that model needs both, for a workstation at any gateway, and for a light gateway at a validator. That also covers new terms and a narrower choice of workstations.

**Cost.** An exact evaluation waits for such a workstation until its hospital joins the study again or leaves the query.

**Test.** `light.TestLeavingAStudyEndsTheAccessThroughItsEvaluation` failed before.
