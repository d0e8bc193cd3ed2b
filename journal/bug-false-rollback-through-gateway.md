# `audit sync` through a light gateway reported a false rollback

- **Found by:** a model's trial of light gateways.
- **Symptom:** Exit code 5 while one of four validators was paused now and then.
- **Cause:** The gateway passed on the checkpoint of one validator, another each time.
- **Fix:** The request states the size that the client knows. The gateway passes on a smaller checkpoint only after more
  validators than a quorum leaves out have sent one, and then the largest. Remembering the largest checkpoint was
  rejected: it fails after a restart, and would hide a true rollback.
- **Test:** `TestGatewayLooksPastAValidatorThatIsBehindItsClient`.
- **Cost:** `GetCheckpoint` has an argument in protocol 4.
