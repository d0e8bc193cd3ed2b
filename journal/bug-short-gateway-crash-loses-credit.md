# A gateway that restarted within the grace period lost its punctual updates

**Found by** a model's trial of credit on real processes. A gateway was killed 0.3 s after the upload deadline, with a grace period of 10 s. Its updates were `late`
if a member's gateway was down for 0.2, 1, 2 or 7 s, or a validator for 6 s. The systemd units restart after 5 s.

**Causes.** A restarted light gateway states no round at first. That heartbeat replaced the one that announced work, so the restart itself ended the grace period,
unless a quorum had just been lost. And a silent gateway was awaited only for the 5 s in which it counts as connected. The earlier tests all stopped a quorum too.

**Fix.** In the upload phase, validators wait for a gateway that was connected when the phase became due, or later, until it states that it is due and has no work,
or its hospital has no missing workstation. A light gateway without a round counts, and so does any gateway that still states the round's check-in.
The trial's script now passes with a member down for 0.2 to 7 s, a validator down for 2 or 6 s, and a crash 1.5 s before the deadline.

**Cost.** A gateway that fails for good around the deadline delays that round by the whole grace period, not by 5 s. A faulty one could always do so, and the close bound includes it.

**Still open.** The grace period does not grow. A validator that was down for 8 s of the 10 still lost the updates, since the restart, the workstations' backoff of up to 2 s and the batch must fit too.
An [earlier crash](bug-early-gateway-crash-loses-credit.md) has its own entry.
The loss breaks no [promise](../docs/guarantees.md#not-promised): the updates have no receipt, and a gateway that is down is not healthy. A longer wait would break one.
Validators cannot tell a restarting gateway from a faulty one, and f hospitals must not hold a phase past the grace period.

**Tests.** `deadline/gateway_restart_test.go`. Without the fix, 8 of its 12 restarts fail.
`TestUploadIsRepeatedAtAGatewayThatRestartsLate` is the expected failure for the open case.
