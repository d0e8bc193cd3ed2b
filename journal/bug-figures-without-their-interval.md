# Some figures were neither exact nor had an interval

A model's trial of queries found the first two. A property test against statistics computed from the rows found the next two, and reading the others.

| How it showed | Cause | Fix |
|---|---|---|
| 11 and 27 of 1,000 occupied bins were a bare noisy 0. Variances and means at a bound were too | Clamping made both bounds equal, and equal bounds were omitted | Percentiles are taken before clamping, and an interval beyond a limit keeps half of its width. Every noisy value prints its bounds |
| A log-rank test of one group of 49 had p = 1 | 49 · (1/49) is not 1, and the rank counted that error | The share is a quotient |
| An export rounded a test's statistic and p-value to 2 digits, without an interval | | They have that of the rounding |
| The terminal's bounds could exclude the true value in their last digit | They were rounded to the nearest | They are rounded outward |
| A noisy log-rank test had no interval | It is a valid test by itself, but differs from that of the rows | The interval holds the test without noise |
| Overlaps above the other columns gave an exact Dice of 1 | Clamping | It is withheld |

**The log-rank interval.** Percentiles of a statistic that is a squared norm lie above the true one. The interval instead adds a bound on the error's norm to the root.
If noise changes a group's variance by over a quarter, it has no upper bound, and p is from 0 to 1.
In 900 releases with 3 to 150 bins, 348 intervals had an upper bound, and 8 of those missed.

**Coverage.** In 1,500 releases of 150 skewed cohorts, with 20 to 1,800 rows and deviations of 1 to 20, each of the 44 statistics missed in at most 5.7% of the intervals shown. The standard error of that share is about 0.6%.

**Tests.** `answer.TestEachFigureWithoutNoiseIsExactBoundedOrWithheld` and `TestEachNoisyFigureHasAnIntervalWithItsCoverageOrIsWithheld` read JSON, CSV and the terminal's text.
`TestLogRankTestOfOneGroupIsUndefined`, `TestNoisyValueFarBeyondItsLimitKeepsAnInterval`, `TestNoisyLogRankTestOfLargeArmsHasANarrowInterval` and `TestImpossibleDiceIsWithheld` have the single cases.
