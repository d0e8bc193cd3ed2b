# A standby stopped when its workstation's studies ended

- **Found by** a model's trial of the clients.
- **Symptom.** The agent exited with status 0 after its last study, and ended the hospital's standby gateway. Its service did not restart it.
- **Cause.** The standby lived only as long as the loops of the studies.
- **Fix.** Without `--last-round`, the agent keeps running while `standby/` is set up.
- **Cost.** A script that waits for such an agent's exit needs `--last-round`, or must read `exchange/study-state`.
- **Test.** `agent.TestAgentWithAStandbyOutlastsItsStudies` covers the new wait alone, so it could not fail before. The trial's script failed on real processes.
