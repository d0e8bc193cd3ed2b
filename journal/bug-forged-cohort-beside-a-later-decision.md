# The auditor accepted a forged cohort beside a later decision

**Found by** a model's reading of [the fix for derived cohorts](bug-derived-cohort-gives-tampered.md), which had introduced it.

**Symptom.** A round derives a study's cohort, and then suspends, resumes or removes a participant, sets the study's terms or installs a key. A log that stated a cohort of one workstation was valid.

**Cause.** The log has only the round's final records, so the auditor took the stated digest.

**Fix.** The auditor keeps the participants at the derivation, and the round's decisions and guilty verdicts in order. That undoes each later suspension, resumption and change of terms exactly.

A later revocation cannot be undone: the workstation's own hospital may have revoked it earlier in that round, and both give the same entries.

| Protocol | Rule |
|---|---|
| 6 | The ledger applies a proposal that can revoke a workstation one round later, so the final records are those of the derivation |
| 5 | The cohort must hold each workstation that stays active, and otherwise only those that a later decision can have revoked. Each such cohort is that of an honest history with the same entries |

With up to 10 such workstations the auditor compares the digest of each subset. With more it checks the names at the cohort's release, before which no sum exists.

**Cost.** One round for that proposal, and only if the earlier one names no workstations, which the command always does. The auditor's cache has a new version.

**Tests.** `audit.TestForgedCohortIsRejectedBesideALaterDecision` (6 kinds of decision, 4 cohorts, both protocols), `audit.TestReleaseChecksACohortOfProtocol5WithTooManySubsets` and
`round.TestRevokingProposalWaitsForTheRoundAfterADerivedCohort`.
