# `doctor` read the frozen ledger of an upgraded standby

- **Found by** a model's trial of upgrades from b92a03e.
- **Symptom.** It warned of missing models for good. At a stopped standby it probed the addresses of the day of the upgrade, and reported a lost quorum.
- **Cause.** A standby of format 2 stored a ledger, which `doctor` preferred to the light gateway's own round.
- **Fix.** The directory's role selects what it reads and requires.
- **Test.** `TestHealthyStandbyOfAMemberIsReportedAsHealthy`.
