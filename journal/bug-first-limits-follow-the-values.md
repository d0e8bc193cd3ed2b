# In a model's first round, one faulty workstation could overwrite a small tensor

Found by a model's reading of the manual of 472dff7.

- **How it showed.** Before any report, a tensor's limit follows its values. A workstation with √share/2 of the weight could replace them, although the honest steps were a thousand times smaller.
- **Cause.** The round's own reports limited only the next round. Execution cannot read the model, so it cannot compare the first limits with them.
- **Fix.** Whoever applies the aggregate has both. The first step's encoding now carries the reported levels, and each tensor's mean is scaled down to twice the limit that they give it (`model/first_step.go`). That makes the round inexact.
  So f hospitals move a tensor by at most twice what a whole roster can in the next round.
- **Cost.** Two passes over the aggregate in that round. An honest minority is treated alike: a first step that was applied whole is now scaled and flagged, if the mean exceeds 4/√share levels. Later rounds clip that minority already at 2/√share.
  Scaling the mean also shrinks the others' part of that tensor, because the sum cannot be separated.
- **Test.** `accuracy.TestFaultyWorkstationCannotOverwriteASmallTensorInTheFirstRound`, which expected the failure before.

| Other option, not built | Obstacle |
|---|---|
| Repeat every first round | Each model, and each study of one round, costs a second upload |
| Repeat it after the aggregate has shown the step | Two released sums of the same updates can be subtracted |

## Left

A repeated first round has levels, which one hospital can [hold up to 64 times too high](measured-error.md#a-fall-leaves-room). A variance that is small beside its tensor's steps can still be taken to 0, since the norm test sees only a tensor's whole step.
