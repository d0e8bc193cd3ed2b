# A study kept a collusion limit above f

**Found by** a model's trial of governance.

With 7 validators, hospitals joined a study with t = 2. A quorum removed a validator, so f became 1. The study went on releasing, although two hospitals could now expose an update and its participants had signed for three.

## Cause

Only a new study or plan compared t with f. The other limits that depend on the number of validators, `min_neighbor_hospitals` and the quotas, are checked at each change.

## Fix

At the end of the round, each active study or query with t above f gets new terms with t = f. That voids its consents, so it stops until its hospitals have joined again, which is the cost.
The upgrade to protocol 6 does the same for a study that is already in this state. `governance show` names the studies to the approvers, and the auditor requires the new terms.

| Option | Result |
|---|---|
| Refuse the removal | Rejected. A lead's queries could keep a faulty validator in the consortium |
| Only warn the approvers | Rejected. They would decide for the study's hospitals, of which members have no vote |
| Lower t and keep the consents | Rejected. It widens a consent |

An ended study keeps its terms, because new ones would only end its hospitals' access to the models.

## Tests

`round.TestRemovalOfAValidatorLowersEachCollusionLimitAboveF`, `round.TestUpgradeLowersACollusionLimitAboveF` and `audit.TestCollusionLimitFollowsTheRemovalOfAValidator`.
