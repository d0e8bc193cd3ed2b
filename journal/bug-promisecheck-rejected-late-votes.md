# `promisecheck` rejected a commit that votes from before a split allow

**Found by** a fault run with 10 validators.

**Symptom.** One half executed a block 4.9 s into a split, and the checker reported a finalization without a quorum.

**Cause.** The checker allowed 2 s for votes in transit, but votes do not expire. If some have crossed before the split, a validator that gets a missing payload completes the quorum at any later time.
The logs of that run have no votes, so they do not show which one was late.

**Fix.** Validators log each vote at level debug. A block that is first executed more than 2 s into an outside split passes only if a higher block, proposed before the split in the view after its parent's, had a quorum of votes from before the split or from the executing side. Without logged votes or `--split-side-size`, it fails as before. The check of receipts is unchanged.
The first version counted the late votes of both sides, and did not compare the views; a second reading found both gaps.

**Cost.** One debug record for each vote.

**Tests.** `TestLateVoteMayCompleteAQuorumDuringASplit` failed before. `TestCommitDuringASplitNeedsAQuorumForAnEarlierProposal` has eight records that must still fail.
`ledger.TestVotesFromBeforeASplitFinalizeOnlyTheirBlockDuringIt` shows such a commit 5 s into a split, and no further one.
