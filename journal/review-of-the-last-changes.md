# Review of the last changes and of the tests that changed since protocol 4

A model that had written none of them read the product's commits since 754a0629 for safety, and the changes of tests since 1aee754 that no
earlier review covers. A verdict that names no mutation is from reading alone.

## The product

| Finding | State |
|---|---|
| A member's retry repeated a lead's change after the round's end | [Fixed](bug-rejected-lead-change-printed-success.md) |
| `doctor` said nothing about aborted rounds of study 0 | [Fixed](bug-study-alerts-flapped.md) |

The reading found no lost, doubled or forged record, no fork, no wrong sum, no exposed update, and no change in the replay of formats 1 to 4.

A trial on real processes had 4 validators, a member as a lead, and three studies in turn. Its 22 lead changes each have one entry in the log.
The command of the one that new terms had voided failed with the ledger's reason, and the others succeeded. Seven of them were stopped for 3 s on the way. `audit verify` accepted the log.

## Tests

| Change | Verdict | Evidence or repair |
|---|---|---|
| The small-cell tests of queries | As strict: the former test remains under another name | It fails with a rounding step 100 times finer, and with exact bands |
| `TestUploadLimitUsesSlowLinksAndSparesAFullOne` allows 128 uploads on a full link instead of 96 | Looser, with the new gain of 2 | The measured count is 128, and a gain of 3 fails |
| It allows 400 instead of 304 for slow links that fill the shared one, and instead of 256 after trickling uploads | **Weaker:** there are only 400. The rule runs 399 and 355 at once | The second limit is 356, and a new case of a slower shared link allows 200. Both fail with a gain of 3 |
| `TestWaitForADropoutAfterASilentFailureIsBounded` was deleted with the drained phases | **Weaker:** its case still exists | It is back, at 250 ms instead of 750 |
| The wait for stalled repeated uploads is 10 s instead of 1 s, and any gateway takes a repeated upload | They follow the drained phases | Six expected failures of credit in those files became normal tests |
| `synctest.Wait` in `TestConnectionLimitGrowsWithTheStudies` | As strict: no time passes | It fails with a limit that is higher by 1 |
| `promisecheck` identifies a commit by its digest | Stricter: the digest covers the height | |
| `testing/privacy/differencing_test.go`, and the tests of noise in `model` and Python | They tested the deleted default noise | The guarantees say that `exact` has no such protection. Under `cohort`, the coalition's tests cover an absent victim, a skipped round and a rollback |
| The sealing case with an estimate of 30 s waits 19.9 s instead of 5.1 s | The system is slower there, and the test shows it | The limit of 20 s is tight, and the case at 9 s keeps the former batches |
| The simulator's check of overlapping exact queries | As strict | It fails at the first share of a second release |
| `TestHaltKeepsTheTasksAndPausesOfStudies` | As strict | The former assertion remains with a training time, and the other case has an exact digest |
| The examples, the demo and `synthetic` | Stricter: they require the plain mean, and lose less accuracy | |
| `packValues`, `SumVectors`, the quantile table, the accounting in `private_patients` | Deleted with their code | |
| `starvation_test.go` | Moved. The phase may now last until the gateway's bound | |
| `TestSurvivorsReleaseNoShareUnderASecondClosure` replaces an expected failure | Stricter: one validator's release fails it, and it has two more cases | |
| `TestFaultyWorkstationsCannotTakeAllSlotsOfACongestedLink` has a hospital of 64 | As strict: smaller ones have no limit now | It fails without the slots for 24 workstations |
| `fleet.TestReserveIsBoundedWithManyWorkstations` expects 5 GiB instead of 96 MB | It follows the runner's restored reserve, and is still exact | |
