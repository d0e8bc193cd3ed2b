# Review of the tests that changed with protocol 6

A model that had written none of the changes read the diff from 472dff7 to 74d482c0 of every existing test, checker, script and manual page that lost a line, and the lines
that new tests have lost again. A verdict without a run is from reading alone.

It did not read the new tests as a whole, the recorded ledgers or the values of the golden vectors, and it read the product only where a verdict needed it. It ran no Python test, no scenario and no whole sweep.

## Restored

| Change | Verdict | Now |
|---|---|---|
| A new test overwrote `TestUnwritableExchangeVolumeStopsTheStart` | Lost without need | Restored unchanged, and it passes |
| The simulator stopped counting canceled timers, after its limit on events had failed | Looser in every schedule: a loop that sets and cancels timers would pass | Such a timer counts at its cancellation |
| `TestRepetitionsEndWithLimitsThatFit` had another bound | Higher for widely spread reports | It requires both bounds, and passed 20,000 cases |
| `TestDamagedStoredUpdateIsDiscarded` called only the decoder | It missed the loading | It loads each damaged file again |
| `TestLiarCannotRevertAStatedTime` had its outage after 20 s instead of 1 s | Both pass | It runs both |
| The simulator allowed a pause of a study once any workstation had spent its budget | Without that allowance 1 of 100 schedules fails, but it was too wide | The others must also be fewer than `min_survivor_fraction` of all. That check held in 230 schedules |

## Failures that it found

| Run | Result | Now |
|---|---|---|
| The deleted test of shared levels, with 10,001 tensors | The last got 1.7% of its step. 472dff7 clips nothing there | [Fixed](bug-shared-levels-never-settled.md) |
| `--studies --max-training-time 3h --stalls`, seed 17, which had been put aside | No progress, in a combination that `tools/sweep.sh` has | [Fixed](bug-restart-loops-prolong-a-training-time.md) in the product, and it passes |
| `--studies --growth`, seed 4 | The check did not know that a release ends an overlapping exact query | It derives that cause itself, and the seed passes |
| The flags of seed 17, with seed 2 | Over 32,000 events in one second | See below |

In the last, a simulated workstation ended an operation of three hours, and interrupted each of its 32,000 finished attempts. It now interrupts only running ones, and the limit is unchanged.
The seed then ran for 9 virtual hours without a violation, three times as far as before, and was stopped before its end.
No other model has checked that change, or the narrower check of a pause.

## The rule has changed

| Test | Verdict on its successor |
|---|---|
| The element limits | As strict, with requested digits. The small variances are resolved in 4 rounds, and still after the former 16 |
| A repetition's rise by at most 16, in Go and Python | As strict for the new rule: the level stays within the honest reports. Twelve mutations, most on repetitions and limits, were detected |
| The aborts after spent budgets, and the held update that a configuration replaced | They asserted the faults, and now assert the opposite |
| The refusal of noisy sums beyond `max_rows` | It requires the sensitivity of one row instead |
| Seeds of NVFlare scripts, Flower's `server_round`, rounding before bounds, lists of batches | Each asserts the new rule with the same data |
| Overlapping queries end, queries have less rho, a receipt is no bulk response, a rollback states its round | As strict |
| The prediction of the error of packing uses a signed tensor | The same difference and limits. A tensor of one sign is no longer packed |
| A light gateway may serve a deleted study for 10 s in the simulator | Only the documented allowance, in schedules that are new |
| The mutation for another committee's certificates has a new detector | Signatures now stop it in the old test. Each guard has its own mutation |
| The example of a secret Flower seed went from 1,000,000,007 to 2³⁰ + 7 | It followed the heuristic twice. All three values are constants, and the case with `os.urandom` is unchanged |
| 60 of the sweep's 140 schedules with plain `--studies` have changes of studies or long training times | Not restored. The total is the same, and CI runs no sweep |

Seven expected failures became assertions. The test of the edges of bands had asserted a leak, and now expects its failure.

## What is weaker than in 472dff7

| Subject | Before | Now |
|---|---|---|
| An unmasked update on disk | Only after a stop during its round | In each round with adaptive limits. It is encrypted, but the key is beside it unless `identity.key` is encrypted too |
| A limit's rise in a repetition | At most 16 times | Up to the honest norms |
| Repetitions | Only for clipping in f+2 hospitals | Also for f hospitals beside one honest inexact one. The simulator admits that too |
| The printed error bound at 2,400 workstations | 2.164e-7, and 8.035e-5 at first | 2.335e-7 and 8.911e-5 |
| A variance | Stays positive | Can be 0, also through one faulty workstation |
| What validators learn of a hospital's only workstation | Its rounded norms | Also a tensor's smallest value within one digit |
| An invalid row in a query with noise | Refused | Clamped or missing, with a bias that no interval covers. An ambiguous note can count as several patients |
| Noise that a seeded NVFlare script or Flower app adds itself | New in each round | Repeats, unless it calls `seed_generators()` |
| A metric that a workstation reports only in some rounds | Many rounds gave its weight | Two give it within a quarter |
| A forged cohort beside a later decision of its round | The auditor rejected it, and honest derived cohorts too | It is accepted, which is a known issue |
| An earlier release's cache, with archived segments | It counted as the auditor's own | Some honest logs are `incomplete` until the segments return |

## The manual

Each test that the manual or a new journal entry names exists, in its package. The 25 tests that expect a failure match the rows of the known issues and of "Beyond the fault limit".
The README also lists a hospital that may never catch up, which had no row and no test.
