# The procedure for a lost model discarded training

- **Found by** a model's trial of the operator's commands.
- **Symptom.** `doctor` and docs/troubleshooting.md told a quorum to approve an export of the lost model. The approval discarded the 7 rounds published since the proposal.
- **Cause.** The proposer stores the file at once and its peers fetch it, so rounds resume before any approval.
- **Fix.** Both say to withdraw the proposal once rounds are published. The ledger is unchanged: an approved model replaces the current one.
- **Cost.** None.
- **Tests.** `TestFixOfALostModelWithdrawsTheProposal` checks the advice. The procedure itself was run by hand on four validators.
