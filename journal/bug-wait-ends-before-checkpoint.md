# `/api/receipt` answered 409 after `validator status --wait`

- **Found by** a model's reading of the code, and shown in three of four restarts of all validators, of which one had missed a round.
- **Symptom.** For about 1 s after the wait, the validator could not prove a receipt of the rounds that it had just fetched.
- **Cause.** The wait covered the entries and models, but not the checkpoint, which the validator gets with its next retry.
- **Fix.** The wait also lasts until a checkpoint covers the log as it was when all else was complete.
- **Test.** `operator.TestWaitCoversTheCheckpointOfTheLogThatItFound`.
- **Cost.** The wait can take a second longer.
