# A gateway's silent failure after the deadline costs the round on a slow link

- **Found by** a model's trial of gateways on real processes. **Still open.**
- **Symptom.** A validator's host fell silent 0.3 s after the deadline. A batch took 8 s of the grace period of 10 s, and 3 of 3 rounds were `late`.
- **Cause.** After the deadline a workstation repeats its upload only after 3 s of silence. The report of a [lost link](bug-late-link-loss.md) takes up to 7.5 s.
- **Failed attempt.** The earlier rule repeated the upload after 1 s. On the same kind of link, it made
  [a pause of 1.5 s cost the round](bug-repeated-upload-halves-a-slow-link.md), and a workstation cannot tell the two apart.
  A longer grace period for the standby would raise the bound on a round's close for any faulty hospital, and was not tried.
- **Tests.** `gateway.TestRepeatedUploadIsCreditedAfterASilentFailureOnASlowLink` and `simulation.TestStandbyServesAfterALinkLossInTheGracePeriod`
  are expected failures.
