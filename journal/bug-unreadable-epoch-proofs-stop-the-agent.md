# Unreadable epoch proofs stop the agent

- **Found by:** A model's trial of the repairs of damaged files.
- **Symptom:** If reads of `rounds/DIGEST.epochs` failed, `workstation run` exited at each start and `workstation status` failed.
- **Cause:** [Returning read errors](bug-workstation-discards-read-errors.md) made this one fatal also where the proofs are not needed.
- **Fix:** The agent logs the error and continues, and its next receipt of that epoch replaces the file. A rewritten record keeps its
  reference to the file. `audit receipt` and the rebuilding of `trust.json` need the proofs, and still fail.
- **Test:** `agent.TestAgentResumesWithUnreadableEpochsFile`.
