# Many tensors or named workstations took quadratic time

**Found by** a model's trial of the limits, and by a model's review. `model inspect` had not refused 200,000 tensors after 40 s. One hospital that named 2,900 workstations in 60 studies made the block that ends a round take 1.0 s.

| Cause | Fix |
|---|---|
| The manifest's size was checked last | `readStructure` first refuses more tensors than any manifest can hold |
| The natural order ran a regular expression in each comparison | Each name is padded once |
| `hasKerasBatchNormShapes` scanned the following vectors for each tensor, in every validator's `ListStatistics` too | The lengths of the runs are computed once |
| `removeAliases` compared each unknown tensor of a trainer's file with all others, as after a prefix `module.` | A binary search among the sorted contents |
| `IncludesWorkstation` searched the names for each workstation: in the directory, the study's overview, the check of a consent, and that of an evaluation | One set for each consent |
| The warning about a changed cohort compared two lists of names in pairs | A binary search |

The last three rows come from reading each linear search inside a loop in `governance`, `membership`, `round`, `model`, `query`, `cli` and `audit`.
The others there are over hospitals, studies or open proposals. The auditor and the access check keep one search of at most 3,000 names for each contribution or request, each of which also costs a signature check or a round trip.

**Measured** once, on three cores at a load above 100:

| Command | Before | After |
|---|---|---|
| `model inspect`, 200,000 tensors | Over 40 s | 2.3 s |
| `model inspect`, 1,000,000 tensors | Over 569 s | 13 s |
| `model inspect`, 15,000 valid tensors | 3.8 s | 1.0 s |
| `model check`, 15,000 renamed tensors | 11.1 s | 1.4 s |

Without the early refusal, the linear code still took 51 s for a million. A set in the auditor's state was tried and dropped: its cache compares whole states.

**Tests.** `model.TestRefusalOfTooManyTensorsCostsLittleMoreThanParsing`, `model.TestVectorsOfOneShapeTakeLinearTime` (statistics and aliases) and `membership.TestDirectoryOfNamedWorkstationsTakesLinearTime` failed before.
The last two compare one large call with 64 small ones, so the machine's speed cancels. `model.TestNaturalOrderOfNames` passed before, and fixes the order, which is part of the digest.
