# `--last-round` exited with that round `unknown`

- **Found by** a model's trial of the operator's tools.
- **Symptom.** If the last round was also the agent's first and no trainer connected, it stayed `unknown` until the next start.
- **Cause.** Such a round [needs a check](bug-restored-workstation-reports-absent.md), and the agent exited before that was due.
- **Fix.** The agent checks its last round before it exits.
- **Test.** `TestLastRoundIsCheckedBeforeTheAgentExits`.
- **Cost.** One download of the round's entries without the usual delay, for up to 20 s.
