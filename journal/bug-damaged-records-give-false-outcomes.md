# `workstation status` gave false outcomes for damaged records

A model's trial of clients found it. After one zeroed block of the archive, credited rounds were `absent`. A record with a flipped bit was
shown as it stood, or kept the agent from starting.

**Cause.** Records had no checksum, and any round without a readable record counted as missed.

**Fix.** Each record ends with a checksum and names the previous recorded round, so a lost record is `unknown`. A record of an earlier release must
have a known outcome and a receipt that matches its inclusion proof, and a gap beside damaged lines is `unknown` too.

**Test.** `TestDamagedRecordsGiveNoFalseOutcome`.

**Cost.** About 100 bytes a record, in two fields that earlier releases ignore. `status` decodes each line of the archive when it needs that.
