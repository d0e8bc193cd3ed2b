# In a model's first round, one faulty workstation can overwrite a small tensor

Found by a model's reading of the manual of 472dff7. It is open.

- **How it shows.** Before any report, a tensor's limit follows its values. A workstation with √share/2 of the weight can replace them, although the honest steps are a thousand times smaller.
- **Cause.** The round's own reports limit only the next round. Execution cannot read the model, so it cannot compare the first limits with them.
- **Failed attempt.** 795b2512 scaled each tensor's first mean down to twice the limit that the reports gave it. That ended the overwrite, but [shrank honest first steps](bug-honest-first-step-was-scaled.md), and was undone.
- **What has changed.** A first round whose limits are far too coarse is [repeated](measured-error.md) at the reported levels.
- **Test.** `accuracy.TestFaultyWorkstationCannotOverwriteASmallTensorInTheFirstRound` expects the failure.

| Other option, not built | Obstacle |
|---|---|
| Repeat every first round | Each model, and each study of one round, costs a second upload. It clips the same honest hospitals |
| Repeat it after the aggregate has shown the step | Two released sums of the same updates can be subtracted |
