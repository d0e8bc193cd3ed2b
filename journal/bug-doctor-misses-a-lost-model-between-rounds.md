# `doctor` missed a study's lost model between its rounds

**Found by** a model that ran [the manual's procedure](procedures-as-tests.md) on a ledger with two studies. Every validator had lost the model of `lung`, and `doctor` exited with 0: it called the study active, and advised waiting for a download.

**Cause.** The status stated a missing model only for the round's study. That study's rounds abort and back off, up to an hour, so the finding showed for a few seconds at a time.

**Fix.** The status also names the other studies whose model or optimizer state the validator lacks, and `doctor` applies its rule to each.

**Cost.** Two lookups for each study in a status.

**Tests.** `doctor.TestLossInAStudyIsFoundDuringTheRoundOfAnother` failed before. `procedures/lost_model.sh` now reads the finding while the study is paused.
