# Two open faults around investigations

**Found by** models' reviews of mask layers. Both are reproduced in `investigator/missing_shares_test.go` as expected failures. No fix was built.

**Lost shares block a roster for 10 minutes** (`TestLossesInSuccessiveRoundsDoNotBlockTheRoster`). An investigation needs the shares of the previous round, so f losses
in each of two rounds can leave fewer than k. If a validator is also silent, the others wait for it. They cannot tell that from liars that claim a loss while
an honest holder is briefly away, so a shorter wait would let a source of garbage escape. The fault costs time and no credit.

**Suspended hospitals count twice against the survivor minimum** (`TestSuspendedHospitalsDoNotAbortARoundWithFewWorkstations`). They stay in the minimum, and the rule also
disregards the f largest of the others. With f hospitals suspended and 40% of the workstations on, 60 hospitals have 352 survivors for a minimum of 410, and each round aborts.
Lowering the minimum would let f hospitals shrink the promised sum by getting convicted. Disregarding fewer hospitals is safe only if the suspended ones still count toward f,
which the ledger cannot know. Either changes a privacy promise. A quorum can lower the quotas or `min_survivor_fraction`.
