# Rounds with too few enrolled workstations aborted twice a second

**Found by** a model's trial of rounds and studies.

**Symptom.** While only two of four hospitals had workstations, 62 rounds aborted in 30 s, and each restarted every trainer.

**Cause.** Check-in ends once nobody is missing, and only the upload phase is aligned to `round_period`.

**Fix.** If even all eligible workstations would fail the abort rule, a validator holds its notice for one period, and at least
`check_in_timeout`. A waiting change ends the wait, so enrollments apply as fast as before. The rule is local, and execution is unchanged.

**Test.** `TestRoundWithTooFewEnrolledWorkstationsLastsAPeriod`.
