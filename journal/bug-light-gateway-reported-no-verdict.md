# A light gateway reported 0 verdicts for its convicted hospital

- **Found by** a model's trial of convictions on real processes.
- **Symptom.** `fedledger_investigation_cases` was 1 at the validators, and 0 at the member's gateway and its standby.
- **Cause.** A light gateway holds only openings and results, and the metric starts at 0 for each hospital.
- **Fix.** A light gateway omits the metric. `FedledgerSuspended` reports its own conviction. Rosters list verdicts too, but not every round has one.
- **Test.** `dashboard.TestLightGatewayStatesNoCountOfVerdicts`.
