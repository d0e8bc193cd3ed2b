# A silent colleague costs the round in a failover on a slow link

Fixed later, since [a phase ends when the gateways are drained](drained-gateways.md). The rest describes the state before that.

- **Found by** a model's trial of [repeated uploads](bug-standby-splits-repeated-uploads.md) on real processes.
- **Symptom.** The gateway was killed just after the upload deadline, and one workstation was paused up to 0.2 s later. With batches of 7 to 9 s,
  its colleagues lost their credit in 7 of 14 rounds.
- **Cause.** After the deadline, a draft waits up to a quarter of `grace_period` for a missing countersignature, whatever time the batch then needs.
- **Failed attempt.** A draft of repeated uploads gave up 1 s before the last time at which a rebuilt batch fits the grace period, by the estimate of the uplink.
  On real processes at 1.7 and 2 Mbit/s, the colleagues were credited in 4 of 10 rounds, against 1 of 10 before. An idle standby has not measured its uplink by then:
  it estimated 13 ms in one round, and 1.6 to 6.5 s in another, for a batch of over 7 s.
  With an exact estimate, the colleagues were credited, but a correct workstation that countersigns after 2 s lost its credit, which is promised. So the attempt was undone.
- **Why no timeout serves both.** The link carries only one batch, and the standby must choose it before it can tell a slow workstation from a silent one.
- **Tests.** `gateway.TestSilentColleagueCostsNoCreditInAFailoverOnASlowLink` is the expected failure, and `TestSlowColleagueIsCreditedInAFailoverOnASlowLink` fails with the attempt.
  They replace an expected failure in `simulation.TestSilentColleaguesCostNoCreditInAFailover`, which failed only because the simulator kept sending what a crashed process had queued.
  With `CancelsTransfersOnCrash`, that case passes and is required.
