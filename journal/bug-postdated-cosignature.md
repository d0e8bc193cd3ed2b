# A cosignature from the future became recent once its time had come

**Found by** a model's reading of [the earlier fix](bug-c2sp-rules-and-segment-panic.md). An auditor refused a cosignature that was dated a year ahead, and a year later accepted the same file for one `--witness-max-age`.

**Cause.** The check compared the date only with the current time.

**Fix.** `checkTimestamp` records each refusal in the auditor's cache, and refuses that cosignature from then on. If the auditor's own clock was behind, the witness's next cosignature counts.

**What cannot be fixed.** An auditor that first sees the file at its date gets the same bytes as from an honest witness of an idle ledger, which cosigns an old checkpoint at a new time.
So the log's own times cannot expose it. `audit witness` stores no such cosignature, so that file needs a faulty submitter beside the witness's wrong clock.

**Test.** `audit.TestRefusedCosignatureIsNotRecentOnceItsTimeHasCome` failed before.
