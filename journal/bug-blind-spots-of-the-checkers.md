# The checkers missed three kinds of stall and lost credit

**Found by** a model's review of the tests.

| Gap | Fix | Test |
|---|---|---|
| `promisecheck` accepted any time to a roster | From the second round, it allows 5.25 s + `check_in_timeout` + G + 3·L with a quorum, and 3·L more after an investigated round. `--max-roster` replaces that | `TestRosterTimeIsBoundedWhileAQuorumIsConnected` |
| It knew only the founders' quorum, and so skipped stalls after a change of validators | It takes each epoch's validators from the log. One that is no founder has no recorded faults, and counts as connected | `TestStallsAreCheckedAgainstTheCurrentValidators` |
| Most simulated schedules without timed faults keep a workstation with a promised credit at its own hospital, so its failover could never cost that credit | Such schedules also run with failover and the product's timeouts. The pinned ones stay, since a failover can hide a gateway's fault | `TestUnpinnedWorkstationsKeepTheirPromisedCredit` |
