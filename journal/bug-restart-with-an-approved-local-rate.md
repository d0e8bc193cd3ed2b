# Open: one late restart with an approved local rate costs credit

Found by a model's trial of the upload queue.

**Symptom.** 330 updates of 1.6 MB shared 100 Mbit/s, with that `local-rate` approved. The validator restarted once, 35 s after the deadline.
Five runs on real processes credited 207 to 271 of 342, and the control all. 7d2c7e45 credited 139, 229 and 312, so [the last fix](bug-restarted-member-gets-no-new-bound.md) is not the cause.

**Cause, not traced.** The gateway refuses the rest at its batch limit. With an approved rate `needsExtension` is false, so the doubling wait may never apply.

**Tried.** No fix. Five restart times in virtual time, and six at a member, lost nothing. That model's workstations do not move to other gateways during the outage.

**Test.** Only the same refusal after two restarts has one: `gateway.TestRepeatedLateRestartsDoNotExhaustTheBatchLimit`.
