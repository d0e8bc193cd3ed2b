# Two aggregates of a cohort gave one workstation's score

**Found by** a model's trial of the privacy policies. The guarantees had stated it as a limit.

**Symptom.** A workstation reports a metric in one round, and omits it or reports NaN in another with nearly the same model. The difference of the two tallies is its score.

**Cause.** `cohort` fixed the workstations and weights of the sum, but not who reports each metric.

**Fix.** Under `cohort`, the workstation refuses to mask an update without each declared metric, as it does a clipped one. The round then aborts, and releases nothing.
Others see only its absence, as after any failure of a trainer. Its own record names the metric.

| Rejected on paper | Reason |
|---|---|
| Repeat the workstation's last report | Its first report still changes the set, and a loss that has become NaN would keep its last score |
| Cover a missing report with random votes | The norm budget bounds them, so the mean of many rounds gives the other workstations' sum |

**Cost.** A cohort stops while one site cannot compute a declared metric, until a quorum removes that metric.

**Under `exact`** no rule hides the score: that policy releases the sums over S and over S without one workstation, and an exact mean of each gives the difference.

**Test.** `workstation.TestCohortAdmitsOnlyAnUpdateWithEachMetric`.
