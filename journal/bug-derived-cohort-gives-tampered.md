# A cohort that the ledger derived made the log `tampered`

**Found by** models' trials of the operator's tools and of governance, and a model's review.

`propose settings cohort= --study NAME` made the auditor refuse the log for good. So did any change of a cohort study that had been created before its enrollments.
That change also chose a cohort for which nobody had voted, and voided all consents.

## Cause

The ledger replaced an empty cohort by the active workstations at every revision of a study. The auditor allowed that only in the first terms.

## Fix

- From protocol 6 on, only a new study or a change that names `privacy` or `cohort` derives one. The command also writes the names into `cohort=`, so approvers see them.
- The auditor notes each decision that derives a cohort under the round's protocol, and computes that cohort once the round's records are logged.

| Option for the auditor | Result |
|---|---|
| Accept any stated cohort while the approved one is empty | Rejected. A quorum could state other workstations, which 472dff7 refused |
| Compute it at the decision | Impossible. The round's enrollments are logged after the decisions |
| **Compute it at the study's entry, or at the next opening if the terms are unchanged** | Chosen. It also checks a new study's cohort, which was taken on trust |

[A later decision of the same round](bug-forged-cohort-beside-a-later-decision.md) needs more.

## Tests

`round.TestOnlyAChangeOfThePolicyDerivesACohort`, `audit.TestDerivedCohortIsThatOfTheActiveWorkstations`, and `audit.TestLogsOfProtocol5AreValidWithEachCache` on two logs of 472dff7.
