# A proposal compared its noise with the quotas

**Found by** a model's trial of studies and queries.

**Symptom.** With `privacy_unit=workstation` and 4 enrolled workstations, a proposal said that "the enrollments allow at most 200". Approvers read a signal of 12 times the noise, where it was a quarter.

**Cause.** The text added the hospitals' quotas, because the overview had no other count.

**Fix.** The overview has each hospital's number of enrolled workstations. That is its only cost.

**Test.** `cli.TestNoiseIsComparedWithTheEnrolledWorkstations`.
