# A query ran without a hospital that had joined, or waited for ever

**Found by** a model's trial of studies and queries, and by earlier reviews.

| Symptom | Cause | Fix |
|---|---|---|
| The last of four hospitals started its agent 50 s after its join. The only release counted 300 of 400 patients | The last join issued the task, and its round took whoever had checked in | The round aborts before its roster, which costs no budget, while a joined hospital has no check-in. That lasts until 7 days after the creation. It then waits for further workstations as long as three rounds' check-ins take, 2 minutes by default |
| One decline left a query `waiting` for ever | Its signed `collusion_limit` needed all four hospitals | The ledger ends a query that cannot run. The log, `study show` and `query result` give the reason |
| A correction of clocks ended the wait for joins | A time before the start counted as a timeout | The wait starts again at the corrected time |
| Two overlapping exact queries each held some of their common hospitals | A join was checked only against the hospital's own consents | It is checked against those of all participants, unless the hospital has left the other query. A release ends the queries that it rules out |

A decline is final, but a hospital that has joined and left may return within the 7 days.

**Failed attempt.** Ending a query at any departure failed `simulation.TestEachKindOfStudyBesideAMember`, whose hospitals leave and return. That is their only way to pause.
A fixed wait of 5 minutes for workstations failed `TestQueries`, where one never serves the query.

**Cost.** A joined hospital whose agents stay off delays a query with noise by up to 7 days, unless it leaves, and a workstation that is off by 2 minutes. Each aborted round computes the sums again.

## Other long waits

| Wait | Result |
|---|---|
| A repaired study stayed in a backoff of up to an hour on a busy ledger | Its waiting hospitals now end the backoff every 5 minutes. A study that stays broken holds the ledger for one `check_in_timeout` as often |
| One silent hospital delays a query with noise by 7 days | No rule can do better. Until day T, a hospital that never answers sends the same as one that joins on day T. A rule that releases before day 7 in the first run so omits a punctual hospital in the second, and the release cannot be repeated. A quorum can end the query and propose it without that hospital, at no cost in budget |
| A query waited for its `training_time` behind an idle study 0 | A query now precedes a study whose last round had no check-in, until that study's backoff is over. With a `training_time` of 5 minutes, its round had opened after 4 minutes, and now opens after one `check_in_timeout` (`round.TestQueryOpensBeforeAnIdleStudyThatIsNotDue`). A first attempt gave that precedence to every study, and also over a due one, and failed `light.TestShortRoundsDoNotRestartTheDownloadOfALargeModel`. |
| A query waits behind a study that has check-ins and a `round_period` | Letting the query precede that study too was built. With a period of 10 minutes and a `training_time` of 30, its round opened after 10 s instead of 27 minutes. But that round then lasts up to 30 minutes if one workstation is slow, while the study was due in 6, and so would miss three periods. It was not kept: the query waits no longer than the time that its own terms allow |

**Tests.** In package `round`: `TestQueryWithNoiseWaitsForTheAgentsOfThoseThatHaveJoined`, `TestQueryThatCannotRunEndsWithItsReason`, `TestQueryWaitsForTheReturnOfAHospitalThatHasJoined`,
`TestCorrectionOfTheAgreedTimeDoesNotEndTheWaitForJoins`, `TestOverlappingQueriesCannotEachHoldACommonHospital` and `TestReleaseEndsAnOverlappingExactQuery`.
Also `node.TestWaitingWorkstationsEndTheBackoffOnceOnABusyLedger`.
