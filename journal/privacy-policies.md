# Privacy policies, a hospital's acceptance, and the cohort

## Problem

[Without the noise](noise-deleted.md), two rounds expose an update. In `privacy.TestCohortReleasesNoRoundWithoutTheVictim` and
`TestCohortFreezesTheWeightCap`, one faulty hospital of four subtracts two published models. Its estimate has a cosine above 0.999 to the victim's update,
both when the victim is absent and when the faulty hospital only raises its own sample count from 1 to 10, which moves the weight cap from 4 to 8.

A model's trial also showed that three of four hospitals could turn the noise off, while the fourth trained on and its agent logged nothing.

## The setting

`privacy` is a field of `Settings`, so the opening certifies it and the existing proposals change it. It is empty in protocols 1 to 4. That alone selects
which of `privacy` and `noise_ratio` a proposal may name, so package `governance` needs no version flag, and an open proposal for `noise_ratio` is rejected after the upgrade.

## Acceptance

| Question | Choice | Rejected |
|---|---|---|
| Who enforces it? | Both the ledger and the workstation | The workstation alone: each round would wait `check_in_timeout` for it. The ledger alone: a quorum certifies any opening |
| When does an approval accept? | When its proposal is applied | At once: approving `cohort` would make the hospital refuse the current `exact`, and approving a failed `exact` would accept a later one |
| What stops a replay? | A sequence from the operator's clock, which `trust.json` pins | A counter on the ledger: votes that are still open or were withdrawn would share a value |
| Which key signs? | The one in the genesis file, until `hospital_key` confirms another | The one in the opening: a quorum could vote `replace-key` and accept for the hospital |
| Do refusals lower the survivor minimum? | Never, [until protocol 6](bug-refusals-abort-every-round.md) | Like revocations: members refuse by doing nothing. With 9 of 12 hospitals of 40 refusing, the minimum would fall from 110 to 30 |

The ledger stores no record until the policy first changes. It then gives each hospital an unsigned one with the previous policy.

Limits: the genesis file of a ledger that added noise does not tell whether `noise_ratio=0` was applied before the upgrade. Such a workstation takes its first pin from the
first opening that it sees, as one of a later hospital takes the key. A client without `SaveTrust` pins nothing across restarts. In both cases only a quorum that lies, and
that could unmask updates anyway, gains something. Votes did too, until the ledger [kept what former keys had accepted](trial-of-privacy-policies-and-dashboard.md).

## Cohort

| Rule | The route that it closes | Cosine with the rule |
|---|---|---|
| Abort unless all are credited | An absent or dropped victim | No share is released |
| Weights of the first release stay | A moved cap or floor | 0.01 to 0.06, which is rounding |
| Weights of earlier cohorts stay too | A vote for another cohort and back, which a hospital's old acceptance still covers | 0.06 |
| A member's key cannot change | A hospital enrolls another machine under a listed name | |
| A clipped update is refused | The clipping factor is a weight that follows the model | |

The design called only a smaller cohort weaker. A larger one is too: it exposes the added workstation, and it sets all weights again, which reopens
the cap for the old members. So an acceptance covers exactly one cohort.

The cohort is a list of names in the proposal. "All that are enrolled when the vote is applied" would let a hospital change the set after the approvals. Ranges of IDs would
hold 65,000 workstations in place of about 600, but approvers could not read them, and a cohort of that size would never complete a round.

What no rule closes: after a vote removes a workstation, or its hospital refuses `exact`, the others' next sum lacks it. `propose` and `show` print that.
