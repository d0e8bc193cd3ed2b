# A faulty source kept a light gateway's workstations from checking their receipts

- **Found by** a model's review of [the fields that a light gateway forwards](bug-model-list-with-body.md). Only a test has shown it.
- **Symptom.** One validator omitted or falsified the prefix of each opening. The gateway's workstations could then not compare the log with their last receipt,
  so they would have missed a rewritten log.
- **Cause.** The gateway checked only the prefix's length, and kept that source first. A workstation ignores an invalid or missing prefix.
- **Fix.** The gateway verifies the prefix against the certified checkpoint, and demotes the source of a false one.
  It serves an opening without a prefix only after f+1 validators have omitted it, as honest ones do for a gap in their log.
- **Cost.** One more query for each source that omits the prefix, up to f.
- **Tests.** `light.TestFaultySourceCannotWithholdThePrefixOfAnOpening`, `TestOpeningIsServedIfNoValidatorHasThePrefix`.
- **Unchanged.** A faulty gateway can [withhold the prefix](bug-gateway-withholds-the-prefix.md) from its own workstations.
