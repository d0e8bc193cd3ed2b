# doctor reported faults at a healthy standby

- **Found by** a model's trial of gateways.
- **Symptom.** After two of four validators moved, it reported a lost quorum. At a member's standby it warned that no validator heard it.
- **Cause.** A standby serves no governance overview, so `doctor` dialed the founding addresses. It also looked for a member's standby in the
  validators' status, which lists only those of validators.
- **Fix.** At a light gateway it takes the hospitals from the certified opening, and checks a member's standby like a member's gateway.
- **Test.** `TestHealthyStandbyOfAMemberIsReportedAsHealthy`.
