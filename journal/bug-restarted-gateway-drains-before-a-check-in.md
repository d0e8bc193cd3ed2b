# A restarted gateway was drained before its workstation checked in again

**Found by** a model's new test for a mutation, in virtual time. A validator stopped 5 s before the check-in deadline and returned 7 s after it, while the others still waited. Its workstation asked 1 s later, and the roster was sealed.

**Cause.** The gateway stated at once that it was drained. Only in the uploads did a restarted gateway wait for repeated requests, and a workstation retries only every 2 s.

**Fix.** In a due check-in, a gateway with missing workstations is busy for its first 2 s.

**Cost.** Up to 2 s of a roster after such a restart, or if `check_in_timeout` is shorter than that.

**Test.** `deadline.TestCheckInIsRepeatedAtAGatewayThatRestartsWithinTheGracePeriod`.
