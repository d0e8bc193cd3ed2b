# A member's workstations never found its new gateway

- **Found by** a model's trials of `promote-member`, `replace-key` and a change of address. The test below found the last two causes.
- **Symptom.** The agents dialed the old address for good, also with `validator_address`.
- **Causes and fixes.**
  - The setting skipped every light gateway. It now applies to the hospital's first gateway, and skips only a standby.
  - A member's workstation asked no validator. In an outage it now confirms the epoch and reads the next opening from one.
  - Validators disconnected a replaced member's key before it had the opening that names its successor. That key may now read this
    one opening for 30 s, and the old gateway adds it to its refusals.
  - A replaced validator refused its workstations just before it had the epoch proof, and could be stopped before they asked again.
    The refusal now waits for the proof.
  - Only the first gateway's address was tried with an unknown key. A standby's is too.
- **Tests.** `agent.TestWorkstationEarnsAfterEachChangeOfItsGateway`, `TestWorkstationFindsAReplacedStandbyWhileItsValidatorIsDown`
  and `node.TestReplacedKeyOfAMemberReadsOnlyTheNextOpening`.
- **Cost.** A stolen member key reads one more opening, as a departed validator does. Behind a firewall, a workstation still needs
  `validator_address` if no gateway that it knows runs at the same time as it after the change.
