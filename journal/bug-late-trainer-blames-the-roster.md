# A late trainer's reason named the roster

- **Found by** a model's earlier trial, and kept as a known issue.
- **Symptom.** If a trainer returned just as the round ended, the record said "the round ended before the roster arrived", although the agent had the roster.
- **Cause.** One check covered both the wait for the trainer and that for the roster.
- **Fix.** With a roster, the reason names the trainer. It costs nothing.
- **Test.** `agent.TestReasonOfALateTrainerIsNotAMissingRoster`, which expected the failure before.
