# A validator with a long round trip kept its workstations from its standby

**Found by** a model's trial, once, with a round trip of 3 s.

**Symptom.** In the simulator the standby got no batch at 3 s. At 6 s, with a phase of 8 s, the hospital lost all 9 credits.

**Cause.** Delayed heartbeats still arrive regularly, and readiness looked only at their arrival.

**Fix.** A validator with a connected standby pings its peers every 2 s. It is not ready once its round trip to a quorum has exceeded 2 s for 10 s.
Without a standby it stays ready, because an upload to another hospital would cross the same link. The first attempt used the ledger's own
pings, which stop when it is idle, and so missed the first round.

**Test.** `simulation.TestStandbyServesBesideAValidatorWithALongRoundTrip`.

**Cost.** One ping and pong for each peer every 2 s. A member's gateway does not measure its round trip.
