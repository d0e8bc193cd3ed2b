# A suspended agent postponed its checks of missed rounds

- **Found by** a model's reading of the checks' pacing.
- **Symptom.** An agent that is suspended for an hour during a check would leave its other missed rounds `unknown` for 100 hours.
- **Cause.** The delay is 100 times the last check's duration, which had no limit.
- **Fix.** The duration counts up to the check's timeout.
- **Test.** `agent.TestSuspensionDuringACheckCountsAsATimeout`.
