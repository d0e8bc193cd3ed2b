# An outage at the upload deadline dropped punctual updates

**Found by** a model's trial of outages. Two of four validators restarted 0.25 s after the deadline, and 4 of their 6 punctual updates
were `late`. A suspension of all validators for 4 s had the same effect.

**Cause.** An update is lost with the process until its batch is delivered, and with the connection until it is countersigned. The second
upload was late, and the refusals of f+1 other validators were final.

**Fix.** For 4 s after a restart within the phase or a suspension of over 2 s, a validator accepts uploads and, if its hospital has missing
workstations, announces work. A workstation whose own gateway has lost its update retries there for `grace_period` after the others' refusals.

**Cost.** The phase can use up to 4 s more of its grace period, in which that validator also accepts a late update. A workstation whose
gateway stays down learns `late` up to `grace_period` later.

**Open.** The credit is lost if the gateway is down for longer, even without a quorum
(`failover.TestLostUploadIsRepeatedAfterALongLossOfQuorum`, expected to fail), or if the second upload takes over 4 s.

**Tests.** `deadline.TestUploadIsRepeatedAfterAnOutageAroundTheDeadline`, `failover.TestLostUploadIsRepeatedAtARestartedGateway`.
