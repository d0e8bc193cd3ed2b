# A refusal carried a trained file's text to the dashboard

A model's trial of clients found it. A patient's file name in malformed metadata appeared in `/api/state`, which has no login.

**Cause.** The agent withheld only the reason of `trainer_failed`. Errors of parsing and masking quote metadata, tensor names and values.

**Fix.** The agent withholds every reason that comes from reading or masking the trained file. `workstation status` still shows it.

**Test.** `TestContentOfARefusedFileStaysOnTheWorkstation`.
