# A workstation took a policy and a key from its first opening

**Found by** a model's [trial of the privacy policies](trial-of-privacy-policies-and-dashboard.md).

**Symptoms.** A quorum's vote for `noise_ratio=0` before protocol 5 became `exact` also for a hospital that had not approved it.
A workstation whose genesis file lacks its hospital's key trusted the key of its first opening, even if `hospital_key` named another.

**Cause.** With a genesis file that had noise, the first pin copied the opening's unsigned policy. Without a founder's key, it copied the opening's key.

**Fix.** An unsigned pin holds only the founding policy, also if protocol 5 has stored it. `hospital_key` precedes the opening's key.
The ledger's rules are unchanged, because the upgrade's result is part of existing logs.

**Cost.** On a ledger that turned its noise off by a vote, each hospital runs `hospital accept-privacy exact` once, the approvers too, since the state keeps no record of them.
Until then the ledger counts its workstations as absent. A new workstation of a later hospital refuses an acceptance by a key that precedes its `hospital_key`.

**Tests.** `submission.TestUnsignedPinAcceptsOnlyTheFoundingPolicy`, and two cases of `TestQuorumCannotFakeOrReplayAnAcceptance`.
On real processes, four hospitals of 1aee754 voted for `noise_ratio=0` and upgraded. Each agent's log then named `accept-privacy exact`, and it was credited after that command.

## What no rule can do

Take a workstation that has no key of its hospital: none in the genesis file, no `hospital_key`, and no stored trust. In one run, its hospital has the key A and accepts `exact`.
In another, the hospital has the key B and accepts nothing, and a lying quorum holds A and replays the first run. The workstation has the same configuration and messages in both, so it takes part in both or in neither.
Likewise, a client without `SaveTrust` cannot tell an earlier acceptance of the right key from the latest. That quorum exceeds the fault limit, and holds the shares that unmask any update.
Within the fault limit, [votes cannot exploit this](bug-replaced-key-widens-a-consent.md).

**Failed attempt.** Refusing every round without `hospital_key` and a signed acceptance was built for such workstations. It also kept out honest ones that follow the manual,
and failed `agent.TestAgentOfAnAddedHospitalNeedsOnlyItsAddress` and `TestStudyIsServedByAMemberAndByAStandby`.
