# A link loss shortly before the upload deadline cost the round beside a healthy standby

- **Found by** a model's trial of the core under faults, at a member's gateway. The simulator shows it at a validator too.
- **Symptom.** A gateway lost its link 3 to 7 s before the deadline. Its workstations uploaded to it afterwards, never asked the standby
  in time, and got `late`.
- **Cause.** A gateway reports the loss of its link after 5 to 10 s. The deadline of an attempt at an own gateway was at least
  `grace_period`, and so lay after the end of the phase.
- **Fix.** The other own gateway gets the update after three quarters of the rest of the phase, however short that is, if the link is
  fast: the opening's cutoff lead is below a quarter of `grace_period` and half of `submit_timeout`.
- **Failed attempt.** The same rule on every link. Both gateways then send their batches over one link. In the simulator, with
  2,000,000 parameters, 20 Mbit/s and no fault, three of six runs with phases of 3 or 5 s lost a credit, and none did before.
- **Still open** on a slower link, and with a large model before the gateway has measured its link. A workstation cannot tell a lost
  link from a batch in transit, and the link has no room for both batches within the grace period.
- **Tests.** `simulation.TestStandbyServesAfterALinkLossShortlyBeforeTheDeadline`, `TestStandbyRepeatsNoLateBatchOnASlowLink` and
  `failover.TestStandbyGetsTheUploadBeforeThePhaseEnds`. `TestStandbyServesAfterALateLinkLossOnASlowLink` is an expected failure.
  The simulator's scaled links now scale the proven rate too, so that its cutoff lead is the product's.
- **Cost.** An update that is sent just before the deadline can cause a second batch from the standby of a healthy gateway.
