# `audit receipt` accepted a changed outcome

- **Found by:** a model's trial of the audit commands.
- **Symptom:** The output of `prove --json` stayed `valid` with `aborted` changed to `published`, and with another index
  or checkpoint.
- **Cause:** The command decoded only the fields of a plain receipt.
- **Fix:** It compares the other fields with the proof and the log, also those of a workstation's record, and refuses a
  field that occurs twice. A new proof holds the round's result, so its outcome needs no log. For an older one without a
  log, the output says that the outcome is not verified.
- **Test:** `TestEachFieldOfACreditProofIsVerified`, `TestReceiptFileInEachSavedForm`.
