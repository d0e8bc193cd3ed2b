# A suppressed cell of an exact query can be recovered (partly fixed)

Found by a model's [review of the suppression](queries.md#small-cells).

**How it shows.** 408 known rows and a total below 410 leave 1. Nine suppressed cells under a suppressed total are 1 each. Without a small cell, two questions can differ by one patient.

**Fixed for nested counts.** A count that includes a suppressed cell of a finer question is now the sum of that question's bands. If all questions are counts, and one has the columns of all others,
the export's dependence on a small cell is then that cell's band alone, so it is the same for each size. That fixes both of the first two cases.
The cost is a wider interval for such a total: 9 for each positive cell.
A model's trial then got the value 410 for 160 patients beside a sparse histogram, because each suppressed cell counted as 5. Histograms are now left out, and a sum whose middle
may be off by over a tenth has only its interval (`answer.TestSumOfSparseCellsHasNoMisleadingEstimate`).

**For crossed questions, no export with true, bounded intervals can prevent it,** also within one answer. Take one answer with a count by a rare diagnosis and a count by sex, with the totals (K, s) and (f, m), where s is small and K + s = f + m. The totals do not say which sex the s patients have.
To hide from a reader of all other rows whether s is 1 or 2, each export that is possible for (K, 1), (f, m) must also be possible for (K, 2), (f + 1, m), and the reverse. The same holds for (f, m + 1).
So an export for (K, 2), (f + 1, m) is possible for (K, 2), (f, m + 1), and by induction for every division of the sexes. An interval that always holds f must then span them all.
The proof uses only which exports are possible, so it covers random rounding. An interval that may miss escapes it, and that is `differential`.

A mean is a second question about the same rows, so the same induction applies to its sum.

**Fixed for quantiles.** They followed from the bands of running totals, whose edges moved with a small bin. With such a bin they now follow from the published bands alone,
so a histogram's export is the same for each size (`answer.TestQuantilesAreTheSameForEachSizeOfASmallBin`, which failed before).
The cost is a wider interval. The median age of 5,000 patients in bins of a year is 60 to 64 instead of 62 to 63. That of 1,000 is 56 to 67, and that of 160 is 40 to 84, both without an estimate, so the dashboard shows only "suppressed". In bins of 10 years, all three keep their intervals and have an estimate.

**Failed attempt for survival curves.** A Kaplan-Meier curve from the cells' bands was computed for 61 monthly bins, and its point after 25 months compared with today's.
No safe export is narrower than the last column, because one that is the same for each size of each small cell must hold the curves of all those sizes.

| Patients | Today | From the bands | Sizes 1 and 9 in the small cells alone |
|---|---|---|---|
| 200 | 0.44 to 0.52 | 0.18 to 0.93 | 0.21 to 0.93 |
| 1,000 | 0.51 to 0.53 | 0.29 to 0.75 | 0.35 to 0.67 |
| 5,000 | 0.5295 to 0.5325 | 0.47 to 0.58 | 0.53 |

So a curve either can determine a small cell, or says almost nothing for a usual cohort. Curves keep their rounding, as does a total beside a histogram,
and `answer.TestCurvesAndTotalsDoNotDetermineASmallBin` expects both failures.

| Option, on paper | Result |
|---|---|
| Random rounding | See above. The total lies at the edge of its interval in a share of exports, and that gives the same inference |
| Withhold all but one question once any cell is small | It is safe, but nearly every histogram and curve has a small cell, so most exports would lose most of their tables |
| Suppress zeros too | Ten cells of 9 under a total of 90 to 99 are then determined instead |
| Protect an export if any difference is small | A difference is a cell of a joint table that no total gives, so all exports would need bands, which the proof covers |

**Tests.** `answer.TestEdgesOfBandsDoNotDetermineASmallCount` had expected the failure, and now requires one export for all nine sizes, as `answer.TestNestedCountsAreTheSameForEachSizeOfASmallCell` does for random tables.
`answer.TestCrossedQuestionsDoNotDetermineASmallCount` expects the remaining failure.
