# A removed hospital's workstation waited forever if it had a standby

**Found by** the simulator (`--standbys --validators 7 --seed 6053` at 16fba30): no progress, and no final refusal.

**Cause.** The workstation learned the epoch without its validator, but no later opening, so it kept its standby. A hospital with a light
gateway and no validator counts as a member, whose workstations ask no validator.

**Fix.** `Trust.FollowEpochs` drops the standbys of the hospitals that have left the committee.

**Test.** `node.TestWorkstationOfARemovedHospitalWithAStandbyAsksValidators`.
