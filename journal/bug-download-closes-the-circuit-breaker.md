# A download closed the circuit breaker of an isolated validator

- **Found by** a model's trial on real processes, in which a validator was cut off from the others but not from its workstations.
- **Symptom.** Its workstations waited 3 s for the roster in almost every round. With `submit_timeout=3s` they lost those rounds. With 30 s, a round took 4 s in place of 1.
- **Cause.** A download tries an own gateway that is not ready. Any answer closed that gateway's breaker, so the next request went there without a probe.
- **Fix.** A download can open a breaker, but not close one. In 90 s of isolation with `submit_timeout=3s`, 24 rounds lacked such a workstation before, and none after.
- **Test.** `failover.TestRequestAfterADownloadAvoidsAnIsolatedOwnGateway`.
