# One faulty witness stopped `audit witness`

- **Found by:** a model's review of the witness code.
- **Symptom:** After a false refusal, `witnessed.json` was not renewed although the others satisfied the policy, so an
  hour later each audit was `incomplete`.
- **Cause:** Any refusal ended the command, to keep the last file as evidence.
- **Fix:** The file is renewed if the log extends its head, since it is then no evidence. The exit code stays 5 or 6: a
  refusal is unsigned, and a true one beside colluding witnesses looks the same.
- **Test:** `TestOneRefusalDoesNotStopTheWitnessedFileUnlessItIsEvidence`.
