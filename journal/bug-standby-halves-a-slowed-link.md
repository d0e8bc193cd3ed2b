# A standby's second batch cost a healthy hospital the round when its link slowed down

- **Found by** a model's trial on real processes, in which a validator and its standby shared one uplink. No release has the bug.
- **Symptom.** The uplink fell from 20 to 1.2 Mbit/s after the opening, so that a batch took 8 s of the grace period of 10 s. All three
  punctual updates were `late` in 5 of 7 such rounds, and in none without a standby.
- **Cause.** The first fix of the [late link loss](bug-late-link-loss.md) sent an update to the standby before the deadline if the link had
  been fast at the opening. With a stale estimate, two batches shared the slow link, and neither arrived in time.
- **Fix.** That rule is removed. In the last `grace_period`, a workstation leaves its gateway only if that fails, is silent or reports
  that it is not ready. The validators wait for that failover instead. With the same script, none of 5 slowed rounds lost an update.
- **Test.** `simulation.TestStandbyRepeatsNoBatchOnALinkThatSlowsAfterTheOpening`.
