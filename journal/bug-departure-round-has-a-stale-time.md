# The round of a deferred departure had the previous round's time

- **Found by** the simulator: `--seed 4102107 --validators 4 --investigations --standbys --links`, 1 of 9,999 new schedules.
- **Symptom.** The result of the round that [applies a deferred departure](bug-departure-voids-an-investigation.md) was dated before the round opened, and so too early by the whole investigation.
- **Cause.** The last findings ended the round, and only a quorum of notices moves the agreed time.
- **Fix.** Each validator submits its roster notice as soon as the investigation ends, and their quorum aborts the round.
- **Test.** `TestRoundOfADeferredDepartureIsDatedAfterTheInvestigation`.
- **Cost.** One more commit in that round. A proposal that expires during the investigation is no longer applied.
