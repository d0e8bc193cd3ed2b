# A link loss shortly before the upload deadline cost the round beside a healthy standby

- **Found by** a model's trial of the core under faults, at a member's gateway. The simulator shows it at a validator too.
- **Symptom.** A gateway lost its link 3 to 7 s before the deadline. Its workstations uploaded to it afterwards, reached the standby
  after the deadline, and got `late`.
- **Cause.** A gateway reports the loss of its link after up to 7.5 s. The standby [accepts](bug-standby-refuses-a-repeated-upload.md) the
  repeated upload in the grace period, but the validators closed at the deadline, because the gateway no longer counted as connected.
- **Fix.** Validators wait out the grace period for a hospital with a missing workstation and a connected standby, if its first gateway
  was connected when the uploads began, or later, and has not stated that it is done. Its last heartbeat may state the previous round.
  On real processes, no update was lost after a cut of both directions, or of the outgoing one, 1, 3, 5 or 7 s before the deadline.
- **Failed attempts.** Asking the standby after three quarters of the rest of the phase, without evidence of a failure. Both gateways
  then send their batches over one link. In the simulator, with 2,000,000 parameters, 20 Mbit/s and no fault, three of six runs lost a credit.
  Doing so only if the link was fast at the opening caused [another bug](bug-standby-halves-a-slowed-link.md).
- **Still open** if the report and the standby's batch together outlast the grace period. In the simulator, that can happen to a loss 5 s before the deadline
  if a batch takes 5 s, and to one in the last second on a fast link with a `grace_period` of 5 s or less. A faster report needs a shorter `ContactTimeout`, since
  the gateway learns of a failed uplink from the validators' heartbeats.
- **Tests.** `simulation.TestStandbyServesAfterALinkLossShortlyBeforeTheDeadline`, `TestStandbyServesAfterALinkLossAtAnyTimeBeforeTheDeadline`,
  `TestStandbyRepeatsNoLateBatchOnASlowLink`,
  `deadline.TestUploadIsRepeatedAtTheStandbyLongAfterItsGatewayFellSilent` and
  `TestSilentGatewayBesideAStandbyDelaysOnlyOneRound`. `simulation.TestStandbyServesAfterALateLinkLossOnASlowLink` and
  `TestStandbyServesAfterALateLinkLossWithAShortGracePeriod` are expected failures. Each requires all credits with 10 seeds, because unrelated changes
  turned the result of a single seed both ways.
- **Cost.** The round in which such a gateway fails lasts up to `grace_period` longer, and all of it if one of its workstations drops out.
