# A faulty and a lagging validator caused a false rollback through a light gateway

- **Found by:** a model's trial with one faulty validator.
- **Symptom:** With one of four validators cut off from its peers and one that served an old checkpoint, 2 of 8 runs of
  `audit sync` through a member's gateway exited with code 5.
- **Cause:** The [earlier fix](bug-false-rollback-through-gateway.md) forwarded an old checkpoint once more than n−q
  validators had sent one. That allowed for those outside the signing quorum, but not for faulty signers.
- **Fix:** It takes more than n−q+f, which is never more than a quorum.
- **Test:** `TestFaultyAndLaggingValidatorsDoNotProveARollback`.
- **Cost:** After a true rollback, the gateway needs the answers of 40 of 60 validators instead of 21.
