# A validator that moved right after the change of its address stranded its firewalled workstations

- **Found by** a model's trial of address changes on real processes.
- **Symptom.** A script waited for the proposal `address` with `governance show --wait`, and restarted the validator at its new port.
  After the second move, a running agent behind a firewall kept dialing the old port and earned nothing.
- **Cause.** Only the next opening states the new address. The validator stopped before the agent had fetched it.
- **Fix.** A validator or member's gateway serves for 5 s more after SIGINT or SIGTERM if its address on the ledger has changed in the last 5 s.
  So does any gateway whose `listen_address` has been edited since its start. With the trial's script, both agents followed 6 of 6 moves.
- **Test.** `agent.TestAgentFollowsAValidatorThatMovesRightAfterTheChange`.
- **Cost.** Such a restart takes 5 s longer. A workstation that is off or still in its first training run, or whose gateway is killed, still needs `validator_address`, as its log says.
