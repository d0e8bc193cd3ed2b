# A silent colleague costs the round in a failover on a slow link

Open.

- **Found by** a model's trial of [repeated uploads](bug-standby-splits-repeated-uploads.md) on real processes.
- **Symptom.** The gateway was killed just after the upload deadline, and one workstation was paused up to 0.2 s later. With batches of 7 to 9 s,
  its colleagues lost their credit in 7 of 14 rounds.
- **Cause,** by reading. After the deadline, a draft waits up to a quarter of `grace_period` for a missing countersignature, whatever time the batch then needs.
- **No fix was tried.** A shorter wait would drop honest workstations that countersign slowly.
- **Test.** `simulation.TestSilentColleaguesCostNoCreditInAFailover` passes at 100 Mbit/s, and is an expected failure at 16.
