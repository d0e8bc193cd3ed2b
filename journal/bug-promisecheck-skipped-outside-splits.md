# `promisecheck` did not check the resumption after an outside split

**Found by** a model's reading of the output of a fault run with 60 validators.

**Symptom.** The first commit came 40 s after the split, and all 25 verdicts were `kept`. None was about the resumption.

**Cause.** Runners record an unreachable validator as killed, and the limit applies only if no killed validator explains the stall.

**Fix.** It also applies to each interval of `--split`.

**Test.** `TestResumptionIsCheckedAfterAnOutsideSplit` failed before.
