# Faulty validators made a member's `model list` fail

- **Found by:** a model's trial with one faulty validator.
- **Symptom:** With 2 of 7 validators faulty, 3 of 20 commands failed with `body has 1 bytes, expected at most 0`.
- **Cause:** The gateway compared the hashes of f+1 answers, which omit the body, and forwarded the last answer whole.
- **Fix:** It forwards only the models and the refusal. Two other fields still come from one validator. A workstation
  verifies the opening's prefix itself, and does not count a light gateway's refusal of a receipt without a proof.
- **Test:** `TestModelListIsForwardedWithoutABody`.
- **Cost:** None.
