# A gateway's pause of 1.5 s cost a punctual update on a slow link, because its standby ran

- **Found by** a model's trial of deadlines on real processes. No release has the bug.
- **Symptom.** A batch took 6 s on the uplink that both gateways shared. The first was suspended from 0.3 to 1.8 s after the deadline.
  The update was `late`, and `finalized` without a standby.
- **Cause.** After one missed heartbeat the workstation [repeated](bug-standby-refuses-a-repeated-upload.md) the upload at the standby, and
  countersigned at once. The first gateway resumed, and neither batch arrived within the grace period.
- **Fix.** A heartbeat that becomes late after the deadline starts no repetition. A closed connection, "not ready" or 3 s of silence does.
  The trial's script now passes with a validator and with a member, and the standby sends no batch.
- **Cost.** If a gateway hangs for good after the deadline, its standby gets the update 2 s later, which [can cost the round](bug-silent-failure-after-the-deadline.md).
- **Limit.** A pause of over 3 s, or one of 1 s before the deadline, still causes a second batch, as the failover rules state.
  A workstation cannot tell it from a failure.
- **Test.** `failover.TestLateHeartbeatAfterThePhaseRepeatsNoUpload`.
