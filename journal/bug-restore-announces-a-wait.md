# `validator restore` announced a wait that does not happen

- **Found by:** A model's trial of backup and restore.
- **Symptom:** It printed "The validator waits until a peer supplies the ledger" for a member, a standby and a validator that keeps its data.
- **Cause:** The message depended only on whether a ledger was restored.
- **Fix:** A light gateway is told that it needs no ledger, and the other message names its condition.
- **Cost:** None.
- **Test:** `unknown_role.sh` checks a member's message.
