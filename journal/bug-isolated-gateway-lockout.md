# A workstation never returned to a working gateway that was not ready

**Found by** a model's trial of outages. A validator with a round trip of 2.2 s was not ready beside a connected but unusable standby.
A workstation behind a firewall that lost its network for 5 s then entered no round, while its colleague was credited in each.

**Cause.** The timeout opened the circuit breaker, and only a probe of a ready gateway led to another attempt.

**Fix.** A workstation that finds no ready gateway uses an own one that has caught up (`failover.VerdictIsolated`). The same rule applies to
a standby that workstations cannot reach and to a member with a hung disk. The validator still reports "not ready" beside such a standby.

**Test.** `failover.TestIsolatedOwnGatewayServesIfNoOtherIsReady`.
