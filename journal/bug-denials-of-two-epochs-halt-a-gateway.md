# Denials of two epochs halt a light gateway

- **Found by:** A model's reading of the rollback detector, then a test in virtual time with altered messages.
- **Symptom:** One faulty validator and two that lagged at different times halted a gateway, although nothing was lost.
- **Cause:** A new round cleared the confirming answers, but a new epoch that the gateway verified within one round did not.
- **Fix:** Only answers to the same query are added.
- **Test:** `light.TestDenialsOfDifferentEpochsDoNotHaltTheGateway`.
