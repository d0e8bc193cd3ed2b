# Hospitals that had not accepted a policy aborted every round

- **Found by** a model's reading of the [decision on privacy policies](privacy-policies.md).
- **Symptom.** 9 of 12 hospitals of 40 had not accepted a new policy. The other three have 80 workstations outside the largest, and the minimum stayed at 110, so no round could publish.
- **Cause.** Any number of refusing hospitals counted toward the enrollment, so that inaction could not lower the minimum.
- **Fix.** A refusal counts like a revocation: the minimum is the largest that any f hospitals would give with all their workstations. It is 30 here.
  That gives nobody a new power. Each hospital could always revoke its workstations, and only a quorum's vote makes a hospital refuse by inaction. The same quorum can set `min_survivor_fraction`.
  Blocks of protocol 5 keep the earlier minimum.
- **Tests.** `round.TestHospitalsThatRefuseThePolicyAbortNoRoundFromProtocol6On`, and `membership.TestRefusalsLowerTheSurvivorMinimumOnlyAsRevocationsDo`, which replaces the test of the earlier rule.
- **Cost.** While more than f hospitals refuse, a published sum can have fewer updates than before. It still has `min_survivor_fraction` of those that can take part, and the rules on neighbors are unchanged.

## Why f of them must still count

A suspension or a refusal needs no vote. If the first f lowered the minimum, f faulty hospitals could lower it at will: from 410 to 120 among 60 hospitals of 40.
If the minimum stays, a round with fewer survivors outside the f largest hospitals may have fewer than s honest updates, because those f may be the faulty ones.
So no rule publishes these rounds and keeps the promise of s. [Both variants were built](bug-open-limits-of-investigations.md#suspended-hospitals-count-toward-the-survivor-minimum-open), and each fails a test of privacy.
