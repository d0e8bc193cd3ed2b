# The ledger missed what only the agents had spent

**Found by** a model's review of differential privacy. The manual had stated one half as a limit, and the known issues the other.

**Symptoms.** Uploads without a credit exhausted the agents' budgets, and the study then aborted every round instead of pausing.
After a quorum's restore, the ledger and `audit` stated an epsilon without the lost releases.

**Cause.** The ledger sees the same after a failed trainer as after a late upload, and the same with or without lost rounds. An exhausted agent was silent.

**Fix.** A workstation whose total exceeds the ledger's adds a signed report to its check-in: that total, and the highest total of the ledger that it has verified.
One without a budget checks in only to report, and the roster omits it. Check-ins already reach the ledger from members, standbys and other hospitals' gateways.

| Figure | Use | What f hospitals can do with false ones |
|---|---|---|
| The workstation's total | The study pauses once too few can pay | Remove their own workstations, as by staying away. A proposal of more rounds counts at most the cost of the aborted ones |
| The verified total | The ledger takes the (f+1)-th largest of the hospitals, or the least if the study has fewer participants. That round aborts before its roster, and logs `lost_rho` | Nothing, because an honest workstation has verified at least that value |

| Rejected on paper | Reason |
|---|---|
| Pause after uncredited uploads and an empty round, without a report | A failed trainer and a restart of the agents would pause a study that has its whole budget |
| Raise the ledger's total to the agents' totals | Those include aborted uploads, which have released nothing |
| Reports in the validators' notices | Members have no notices, and only the first q are ordered |

**Cost.** 80 bytes in a check-in and one signature check at each validator, only for a workstation that has paid more than the ledger. One more write of `privacy-budget.json` for each release with noise.
One aborted round after a restore.

**Limits.** A lost release whose result fewer than f+1 hospitals have verified is not charged, since that is what f liars can claim. Neither is one before the upgrade.
A workstation that only its own `max_epsilon` stops does not report, because its hospital can raise that without a vote. `workstation status` has each one's true figure.

**On real processes,** four validators returned to backups from before all three releases of a study. After the agents' restart, it was `out_of_budget` with the earlier `spent_rho`, and `audit verify` stated its epsilon of 2.

**Tests.** `agent.TestLedgerFollowsTheAgentsBudgets` runs whole agents and validators. In package `round`: `TestUncreditedUploadsPauseAStudy`, `TestReportsOfAHospitalRemoveOnlyItsOwnWorkstations`,
`TestReportsOfMoreThanFHospitalsChargeLostReleases` and `TestLostReleaseEndsAQueryWithNoise`. Also `audit.TestEpsilonIncludesTheReleasesThatARestoreHasLost` and `workstation.TestRestartedWorkstationReportsItsVerifiedRelease`.
