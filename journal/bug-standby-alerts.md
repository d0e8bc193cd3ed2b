# A member's standby was not monitored, and a pause raised an alert

- **Found by** a model's reading of the alert rules.
- **Symptom.** A member's gateway had no `fedledger_standby_up`. `fedledger_standby_serving` stayed 1 for the first hour of a pause.
- **Cause.** Only validators hear a standby. "Serving" meant credit in the previous round, and a paused round lasts an hour.
- **Fix.** A member's gateway asks the validators in turn, and reports what f+1 state. No standby is serving during a pause.
- **Tests.** `TestHealthyStandbyOfAMemberIsReportedAsHealthy` and `TestStandbyIsNotServingDuringAPause`.
- **Cost.** One small request a second from each member that has a standby.
