# A light gateway counted idle rounds as lost credit

- **Found by** a model's trial of gateways.
- **Symptom.** Three proposals during set-up raised the critical `FedledgerNoCredit` at a standby.
- **Cause.** It marked only paused rounds as idle, and not those that ended early for a change.
- **Fix.** It takes each ended round [from the validators](bug-dashboard-hid-lost-credit.md), so there is one rule.
- **Test.** `TestRoundThatEndsForAChangeIsIdleAtALightGateway`.
