# The dashboard disagreed with the commands

**Found by** a model's trial in a browser, with 7 validators, a member, 4 studies, 5 queries and 313 rounds.

| The page | Cause | Now |
|---|---|---|
| "29% of the privacy budget" for epsilon 2.006 of 4 | It divided rho | The epsilons of `study show`, and that of aborted uploads |
| A failed query was "ended, 0% spent" | The summary had no such field | A note, a notice, and a line in `study show` |
| Empty or cut curves, and series of aborts that a restart reset | It read only the ledger's last 144 rounds, and a member only those since its start | It follows each study's `previous_round`, and names the command for what it cuts |
| A member counted 67 of 82 rounds, and had no ended study or invitation | It derived studies from their tasks | It fetches the validator's own records |
| A rollback in round 201 instead of 222 | It inferred the change between two rounds of the study | The retained models state the round |
| Suppressed points looked like 1 and 0, and bands like exact values | The plots read only the estimate | Boxes for intervals and ranges, gaps in the line, and the missing bin in the legend |
| "Not enrolled then" for any excluded workstation | One state stood for six causes | A round's participation keeps the cause |
| A green badge while all own studies were paused, and a critical one for losses in them | Both looked only at the ledger's pause | A notice, and no series in a stopped study |
| 40 rows, a command without its directory, "unknown", "1 rounds", a contrast of 4.1:1 | | Corrected |

`doctor` had the same kind of fault: it saw the privacy obstacle of the study `default` only during that study's rounds.

## How a member learns the studies

| Option | Result |
|---|---|
| Add the missing fields to each task | Rejected. It changes certified data, and still omits ended studies and invitations |
| Store the dashboard's counters | Rejected. They are wrong after any downtime |
| **`ListStudyRecords`, on which f+1 validators agree, and the results by their proofs** | Chosen. One function serves both kinds of process. It replaces the inference from tasks, the search for replacements and the counters in memory |

**Cost.** While its port is in use, a light gateway asks f+1 validators once in each round, at most each second. After a start it reads up to 144 results of each joined study,
one at a time and paused during its check-ins, for each of which a validator scans a round. A validator keeps 8 more participations for each running study, and a byte for each workstation in a round that excludes one.

## Tests

`TestDashboardEqualsTheCommands` compares the page in Chromium with the commands, at a validator and a member, before and after their restart.
`light.TestSeriesAndCurvesOutlastOtherStudiesRoundsAndARestart` covers more than 144 rounds. The four expected failures in package `dashboard` are now assertions, beside
`TestCurveOfAStudyOutlastsOtherRoundsInBrowser`, `TestLossesInAPausedStudyRaiseNoAlert` and `TestLabelsHaveEnoughContrastInBrowser`.
