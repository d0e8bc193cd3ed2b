# The checks of missed rounds cost credit behind a slow link

- **Found by** a model's trial of the [fix for restored workstations](bug-restored-workstation-reports-absent.md).
- **Symptom.** 40 agents of a member returned from an outage of 25 to 38 rounds behind 400 kbit/s, of which current rounds used half. They earned 500 of 1,840 credits, and did not recover.
- **Cause.** The delay between checks ignored the link, and up to 8 failed checks were retried after 10 s. The rounds that this cost needed checks too.
- **Fix.** After a check, failed or not, the agent waits 100 times its duration beyond 0.1 s before any other. The first checks are spread over a longer period.
  In one rerun, with rounds of about 3 s, the member lost 4 of the first 10 rounds and none of the next 15. Without any checks, the trial had lost 3 rounds.
- **Tests.** `TestChecksOfAHospitalDoNotFillASlowLink`, `TestFailedCheckDelaysAllChecksAndIsRetried`.
- **Cost.** Rounds stay `unknown` for longer on a slow link, and a check that times out delays the others by 33 minutes.
  The remaining losses had [other causes](bug-proofs-of-absence-fill-a-members-link.md).
