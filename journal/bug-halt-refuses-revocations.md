# A halt refused revocations

**Found by** a model's reading of the manual. A revoked key should get nothing from the next round on. A halt has no time limit and refused the revocation, so a stolen key took part in the first round after it, and got one more model.

**Cause.** The halted round ignored every governance payload, to keep its log final.

**Fix.** From protocol 6 on, it executes revocations of workstations and standbys, also a member's. They append their entries only when the round ends, so the halted log is still final, and they do not end the halt.
Until then the key can read the model and the log of the halt, as it can until the end of any round in which it is revoked.

**Options not taken.** A command that waits for the halt's end would still miss the first round. A local deny list at each validator would need every hospital to act.

**Cost.** The next release must execute these payloads of a halted round, beside its idle notices. A halt of protocol 5 runs on the old binary, and still refuses them.

**Tests.** `node.TestRevocationDuringAHaltAppliesToTheFirstRoundAfterIt` and `round.TestHaltedRoundExecutesOnlyRevocationsFromProtocol6On` failed before.
`TestGovernanceScripts/upgrade_halt` and a test of package `node` asserted the refusal, and now assert it for another action.
