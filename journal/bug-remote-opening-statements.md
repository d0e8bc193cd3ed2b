# After a failover, one validator could cut or deny a workstation's credit

A model's review found it by reading, and a test showed it. A remote validator could state that the roster was sealed, or that the
workstation's `max_sample_count` was 1.

**Cause.** The phase and the enrollment accompany a certified opening, but are not certified themselves.

**Fix.** The client ignores another hospital's phase, and lets the check-in decide. It accepts such a hospital's statement of the enrollment only if
that equals the last accepted one, or the genesis file's, or once f+1 validators agree. A liar can still repeat the previous enrollment
after a change that the client has not yet learned.

**Test.** `workstation/enrollment_test.go`.

**Cost.** While its own gateways are down, a workstation with a new or changed enrollment asks f+1 validators in turn, once for each start or change.
