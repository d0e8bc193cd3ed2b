# A lead's rejected change printed success

Found by a model.

**Cause.** The ledger checks a lead's change twice: when it executes the action, and after the proposals at the round's end. The commands reported the first check, also with `--wait`.

**Fix.** They wait for the round's end and read the decision from the log, whose entries follow the round's result. Comparing the study's state instead could not
tell a rejection from a later change, and has no reason. Each other command that submits an action was read for the same fault:

| Command | Result |
|---|---|
| `propose query --as-lead` | It looked only for the name, which another lead can take in the same round. It reads the decision too |
| `study join --wait` | It printed "joined" after new terms had voided the consent, and now fails |
| `governance propose`, `approve` | They report a vote. The state of an approved proposal no longer promises that it applies |
| `hospital` commands, `study leave`, `reject`, `withdraw`, `end-halt` | The ledger decides them once, when it executes them |

**A member's retry.** Validators forget a round's outcomes at its end, so a member that missed the answers signed its action again for the next round.
That is harmless for its other actions, but it repeated a rollback, and a query's creation then failed on its own name. The member now first looks for the change
in the ended round's entries.

**Tests.** `TestGovernanceScripts/rejected_lead_change` in `cmd/fedledger`, `operator.TestMemberLearnsTheDecisionOfItsLeadChange` and `TestMemberDoesNotRepeatAnExecutedLeadChange`.

**Cost.** A lead's command takes until the round's end, which is up to `check_in_timeout` on an idle ledger.
