# A query with a large epsilon evaded the rules for exact ones

**Found by** a model's review of the privacy rules.

**Symptom.** The lead of a study with epsilon 1 created a query with epsilon 1,000, without a vote. Its deviation was 0.033. The export showed a cell of one patient,
and the difference from an earlier exact answer gave the count of a hospital that was in neither the study nor the query.

**Cause.** Each rule tested the name of the policy.

**Fix.** Noise is enough up to a rho of 0.5 for one release, at which its deviation equals the contribution of one unit. That is epsilon 4.7 at delta 10⁻⁵.

| Rule | Now |
|---|---|
| A query with noise is exempt from the overlap rule and from suppression | The ledger refuses one above that `max_rho`, and so does each workstation, also for a query of protocol 5 |
| A lead needs no vote | Its query has at most the `max_rho` of a differential study. All its queries together have at most 0.5, because answers can be averaged |
| A round with noise needs no survivors of comparable weight | Only up to that `round_rho` |
| `allowed_privacy` admits `differential` | Above that `round_rho`, only with `exact` in the list, or with a `max_epsilon` |
| `study join` prints no warning about subtraction | It does above that `round_rho` |

**Rejected on paper.**

- Treating a query with little noise as exact. It would need a fixed cohort, and suppression of values that are no integers, for an answer that `privacy=exact` already gives.
- A limit on the deviation of a count. It grows with the number of questions, and one question can be repeated.
- One limit for all voted queries. It would allow a consortium 16 queries with epsilon 1 for ever. So a quorum can still repeat a query until the noise averages out, with the consent of its hospitals each time.

**Cost.** A query's epsilon is at most 4.7, and a lead has at most 16 queries with epsilon 1. An answer that protocol 5 has released is still exported without suppression.

**Tests.** `round.TestQueryWithTooLittleNoiseIsRefused`, `round.TestQueryOfALeadHasAtLeastTheNoiseOfItsStudy`, `round.TestLeadCannotAverageTheNoiseAway`,
`round.TestOnlyEnoughNoiseHidesAnUpdateAmongLightOnes`, `workstation.TestPolicyWithTooLittleNoiseIsNotAllowedByItsName`.
