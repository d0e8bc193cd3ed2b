# A hospital that was admitted again accepted no policy

**Found by** a model's trial of the operator's tools. Under a weaker policy than the founding one, its `hospital enroll` succeeded silently, and its workstations refused each round.

**Cause.** `AcceptOnJoining` took any workstation as a sign of an earlier enrollment, also the revoked ones of the former membership.

**Fix.** Revoked workstations do not count. They still do after a founding with noise, where the unsigned policy may be [an upgrade's](bug-upgrade-accepted-exact-for-all.md). Such a hospital runs `hospital accept-privacy`, which its agents name.

**Test.** `fedledger.TestGovernanceScripts/privacy_refusal` failed before.
