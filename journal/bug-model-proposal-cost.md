# An open model proposal kept its approvers busy

- **Found by** a model's trial of governance.
- **Symptom.** With a proposal of 1,000 tensors open, 10 idle seconds of four validators took 1,418,000 allocations, and 14,200 with one tensor.
- **Cause.** Each update of the node computed the layout of the proposed manifest, only to get the size of its file.
- **Fix.** The size is computed once in a round.
- **Test.** `TestIdleCostOfAModelProposalIsIndependentOfItsManifest`.
