# A study's alerts flapped, and `doctor` called an aborting study active

Found by a model's trial of studies.

| Cause | Fix | Test |
|---|---|---|
| A light gateway exported only the study of the round in progress | It exports the task that it already holds for each joined study | `light.TestMemberExportsEachStudyInEveryRound` |
| It reads no result of a foreign round, and its history ended at that gap | Its history skips gaps | The same, which fails without either fix |
| The history has 144 rounds of all studies, and an aborting one backs off for up to an hour. So a validator's series of aborts or lost credits fell to 0 too | The dashboard remembers each study's latest series | `dashboard.TestSeriesOfAStudyOutlastTheHistory` |
| `doctor` knew only a study's state | The overview says whether the study has a backoff, which `study show` prints too | `TestGovernanceScripts/rejected_lead_change` |
| It skipped study 0, which has no backoff while it is the only study | It warns of that too, and then reads the latest results from the log | `TestGovernanceScripts/aborting_rounds` |

A series is in memory. A restart, or 144 rounds without a request, shortens it to the history.
