# In a model's first round, one faulty workstation can overwrite a small tensor

Found by a model's reading of the manual of 472dff7. It is open.

- **How it shows.** Before any report, a tensor's limit follows its values. A workstation with √share/2 of the weight can replace them, although the honest steps are a thousand times smaller.
- **Cause.** Execution cannot read the model, so it cannot compare the first limits with the reports. Workstations ask for a repetition only if those limits cost precision.
- **Options.** Repeating every first round would end it. But each model, and each study of one round, would then cost a second upload, and every program that expects round 1 to be applied would have to change.
  Smaller first limits repeat most first rounds in the same way, by clipping. Neither was built.
- **What has changed.** A first round whose limits are far too coarse is now [repeated](measured-error.md) at the reported levels.
- **Test.** `accuracy.TestFaultyWorkstationCannotOverwriteASmallTensorInTheFirstRound` expects the failure.
