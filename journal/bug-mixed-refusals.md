# After mixed refusals, a workstation could report the code of the faulty validators

- **Found by** a model's review of the failover rules, and confirmed by the test below.
- **Symptom.** If f validators answered `refused` first, and f+1 honest ones were divided between `late` and `round_aborted`, the
  outcome was `refused`.
- **Cause.** After 2f+1 refusals the most frequent code won, however few had sent it.
- **Fix.** A code needs f+1 validators. If 2f+1 answers have no such code, then f+1 of them say that the phase has ended, and the
  outcome is `late`.
- **Test.** `failover.TestFindAgreedRefusal`.
