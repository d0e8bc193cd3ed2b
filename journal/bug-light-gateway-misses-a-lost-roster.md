# A light gateway misses a lost roster

- **Found by:** A model's trial in which all validators returned to backups from before the current round's roster.
- **Symptom:** A member's gateway and agent wrote no `conflict.json`, and the gateway stayed unready in the lost submit phase.
- **Cause:** The gateway compared only rounds and epochs, and a member's agent asks the validators only after its gateway has halted.
- **Fix:** A gateway that has verified the roster also polls while a quorum's heartbeats state the check-in phase. It halts if that quorum
  is ready and its logs end before the roster's entry. The poll names the roster, so earlier answers do not count.
- **Limit:** The roster's proof is not stored. A gateway that restarts before it has noticed the loss follows the restored round.
- **Tests:** `light.TestGatewayReportsLostRoster` and `light.TestStaleHeartbeatsAndRestartsDoNotProveLostRoster`.
