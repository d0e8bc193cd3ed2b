# A member's action was reported as refused, and then executed

- **Found by** a model's trial of faulty peers, on real processes. It also showed with unchanged programs and one validator cut off from the others.
- **Symptom.** `hospital enroll` failed with `refused`, yet the ledger enrolled the list. Refused lists also used up the member's quota, so a revocation waited for the next round.
- **Cause.** The command sent its signed action to all validators, and took f+1 [predicted refusals](bug-member-action-hangs.md) as final. One lagging or faulty validator could still order it.
- **Fix.** The command first sends the action without a signature, and signs it only if f+1 validators predict no refusal. A signed action gets only the outcome of its execution.
  All attempts share one nonce, so a retry in the same round gets the outcome of an attempt that was executed. A retry in a later round has no dry run.
- **Tests.** `TestSignedMemberActionIsRefusedOnlyByItsExecution`, `TestDryRunOfAnExecutedMemberActionGivesItsOutcome` and `TestMemberDoesNotSignARefusedAction`.
- **Cost.** One more request to f+1 validators for each action of a member, and 1 s more if one of them is down.
