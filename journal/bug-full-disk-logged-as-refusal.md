# An agent logged its own full disk as a refusal

**Found by** a model's trial, as a lead. A test confirmed it.

**Symptom.** An agent that could not write `trust.json` logged "validators refuse this workstation".

**Cause.** `retryRefused` took every error for a refusal.

**Fix.** Only an `OutcomeError` gets that message. The retries are unchanged, so it costs nothing.

**Test.** `TestOnlyARefusalIsLoggedAsOne`.
