# `doctor` succeeded after the loss of the optimizer's state, or beside a false claim to the model

- **Found by** a model's review of the [check for a lost model](bug-doctor-passes-lost-model.md).
- **Symptom.** With `fedavgm` and the state deleted at all four validators, the round stayed in recovery, and `doctor` exited with 0. One validator's claim to a lost model also suppressed the failure.
- **Cause.** The status reported only the model, and the check believed any single validator that had it.
- **Fix.** The status has `optimizer_state_missing`. For either artifact, `doctor` also fails if a quorum lacks it and at most f claim it, and names those.
- **Cost.** One more field in the status. After a quorum's loss, `doctor` fails while the download from an honest minority lasts, and says so. A false claim still suppresses the failure if fewer than a quorum of the others answer.
- **Tests.** `doctor.TestOptimizerStateThatEveryValidatorLacksIsAFailure` and `TestFaultyValidatorCannotHideALostModel`. `TestModelThatEveryValidatorLacksIsAFailure` expected
  no failure when three validators lack the model and the fourth never delivers it. That is the false claim, so it now requires that finding.
