# `audit receipt` accepted a changed outcome

- **Found by:** a model's trial of the audit commands.
- **Symptom:** The output of `prove --json` stayed `valid` with `aborted` changed to `published`, and with another index
  or checkpoint.
- **Cause:** The command decoded only the fields of a plain receipt.
- **Fix:** It compares the other fields with the proof and the log, also those of a workstation's record, and refuses a
  field that occurs twice. A new proof holds the round's result, so its outcome needs no log. A first fix left a proof without that
  field `valid`, with a remark, so removing the field let a changed outcome pass. It is now `incomplete` without a log.
  A workstation's record has no such proof: without a log only its receipt is verified, and the output says so.
  If its result differs from the log it is `incomplete`: `tampered` would accuse the witness of a lost result, and `fork`
  would let an edited file accuse an honest log.
- **Cost:** The proof of an earlier release needs the log if it states an outcome.
- **Test:** `TestEachFieldOfACreditProofIsVerified`, `TestReceiptFileInEachSavedForm`.
