# A proposal of protocol 1 let its proposer choose a share key

**Found by** a model's review of the operators' paths.

**Symptom.** A proposal to add or re-key a validator that protocol 1 had left open was applied after the upgrade, although the new
validator had never signed its share key. The proposer could then decrypt that validator's shares until the key rotated.

**Cause.** The request's signature was checked only when a proposal was submitted.

**Fix.** Protocol 4 checks it again when it applies the proposal, and otherwise rejects that.

**Test.** `TestUnsafeProposalOfAnEarlierProtocolIsRejected/share_key`.
