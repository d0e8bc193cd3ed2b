# One silent validator held `governance approve` until its timeout

- **Found by** a model's review of the [refusal of a missing model](bug-approval-waits-for-missing-model.md).
- **Symptom.** The proposer of a model was stopped, and another validator's disk read blocked. `approve` waited for its whole `--timeout`, and then blamed the own validator.
- **Cause.** The refusal needed a denial from every connected validator, also from those that had no reason to hold the model.
- **Fix.** It needs one only from the connected proposer and approvers. The fetch still asks all validators.
- **Test.** `node.TestSilentPeerThatHasNotApprovedAModelDoesNotDelayItsRefusal`.
- **Limit.** The command still waits for a connected proposer or approver that sends nothing, because a busy link looks the same. It says so after 15 s.
