# A metric's stated error was too small if a workstation omitted it

**Found by** a model's trial of rounds, and left open in [bug-coverage-named-a-workstation.md](bug-coverage-named-a-workstation.md). With one missing report, the stated interval held
the reporters' mean in 8 to 45% of rounds, and a lucky model could become the best. A hospital that averaged the aggregates of 50 rounds named the workstation in 23 of 24 trials.

## Cause

Without every report, each weight gets a random factor, so that their total does not name the missing one. The stated error covered only the rounding.
The factors were drawn again in each round, so they averaged out for an observer, and did not cancel between two models.

## Fix

- **A workstation keeps its factor,** which follows from its secret key and the metric's name. Any number of rounds with one roster now shows what one round shows. Two models are compared with
  the same weights, so only the rounding can favor one.
- **The stated error includes a bound on the factors' effect.** With shares s, factors within 1 ± a, the mean m and the coverage c, the deviation is at most √(max(s·a²)·m(1 − m)/3)/c.
  It uses the least coverage that the entry allows, so it follows from public figures alone.
- **That bound must not name the workstation either.** A small error says that all have reported, and the log names the absent ones. It is therefore stated only if all credited
  workstations were in the study's first evaluated round, and no report of that metric has been missing in any such round. One that never reports then causes the same entries as any other.

| Other option | Result, on paper |
|---|---|
| State the bound in every round | A study in which all report would print ±7% for a value that is exact to 0.01% |
| State it exactly where a report is missing | Any reader of the log could name the workstation by its first absence |
| Tally the squares too, and bound the error by the real spread | The mean and the variance give both scores of two hospitals beside t colluding ones |
| Send differences from the last published mean, with 0 for a missing report | The error shrinks with the model's change, but a study's first round gets ±24% if it must hide an omission |
| Publish only if all report | One site with one class would silence AUROC for the consortium |

**Cost.** The bound is 9% of the range for 4 workstations and 2% for 60 at a score of 0.5, and the real error is often ten times smaller. It is also stated for exact values: after an omission, and beside a
later workstation. A workstation that reports in some rounds and not in others now shows its weight to within a quarter in the difference of two aggregates. Before, that took many such rounds, which gave the exact weight.

## Why two rosters still name the workstation

Let v never report, and let all others report m. The aggregate is a sum, and v sends its vector before it can know m.

1. If that vector has the distribution of an honest report of some x, no reader can tell this round from one in which v reports x. The result must then be the exact mean with x, with a small error, and that misses m for all but one m.
2. So the vector differs in distribution from every report. The sums of rosters with and without v differ by that vector, so enough such rounds, and in a small consortium one pair, tell the two apart.

A metric therefore cannot be exact if all report, true if one does not, and hide that one from subtraction. Under `exact`, subtraction exposes a whole update too.
`cohort` has one roster, and `differential` no metrics. `model.TestAbsenceDoesNotNameTheWorkstationWithoutAReport` stays an expected failure.

Under `cohort`, a workstation that reports only in some rounds would show its score, if those rounds evaluate nearly the same model. It therefore [refuses such an update](bug-cohort-exposed-a-score.md).

## Tests

`round.TestStatedErrorIncludesTheChangedWeightsUnlessAllReport` failed first. `model.TestStatedErrorCoversTheMeanWithoutAReport` and
`model.TestAveragedAggregatesDoNotNameTheWorkstationWithoutAReport` were expected failures. `round.TestStatedErrorsDoNotNameTheWorkstationWithoutAReport` covers the third rule.
