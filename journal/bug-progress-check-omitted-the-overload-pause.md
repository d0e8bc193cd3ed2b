# The simulator's progress check omitted the overload pause

- **Found by:** A sweep of the simulator at 8bd631e2: `--seed 8200576 --validators 4 --stalls --links --investigations`.
- **Symptom:** "no progress for 1m0s" in the upload phase. Without that check, the phase ended after 115 s.
- **Cause:** The check demanded more than the [close bound](../docs/guarantees.md#close-bound), whose G grows by up to ten `grace_period`
  while workstations answer slowly after the deadline. One validator withheld its notice, and another's workstations delayed their
  countersignatures. The other two restarted every 2 s and 3.9 s, so they always announced work, which is the condition of the
  [overload pause](../docs/protocol.md#deadlines). The pause lasted 23 s, and the validator added three times as much.
- **Fix:** Only the check changes. If more than n−q validators keep restarting, it allows four times the time for which countersignatures
  were delayed beyond the middle of the grace period, and at most ten `grace_period`. All other phases and schedules keep the 60 s.
- **Rejected:** Not counting a restarted validator's announcement. A heartbeat does not state why its sender is busy, and the delay is bounded.
- **Cost:** None for the product.
- **Test:** `simulation.TestRoundEndsAfterAnOverloadPauseBesideRestartingValidators`.
