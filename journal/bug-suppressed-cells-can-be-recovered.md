# A suppressed cell of an exact query can be recovered (open)

Found by a model's [review of the suppression](queries.md#small-cells).

**How it shows.** 408 known rows and a total below 410 leave 1. Nine suppressed cells under a suppressed total are 1 each. Without a small cell, two questions can differ by one patient.

**No export with true, bounded intervals can prevent it.** Take a count by a rare diagnosis and a count by sex, with the totals (K, s) and (f, m), where s is small and K + s = f + m. The totals do not say which sex the s patients have.
To hide from a reader of all other rows whether s is 1 or 2, each export that is possible for (K, 1), (f, m) must also be possible for (K, 2), (f + 1, m), and the reverse. The same holds for (f, m + 1).
So an export for (K, 2), (f + 1, m) is possible for (K, 2), (f, m + 1), and by induction for every division of the sexes. An interval that always holds f must then span them all.
The proof uses only which exports are possible, so it covers random rounding. An interval that may miss escapes it, and that is `differential`.

| Option, on paper | Result |
|---|---|
| Random rounding | See above. The total lies at the edge of its interval in a share of exports, and that gives the same inference |
| Totals from the cells' bands | It helps within one question. The second question's cells still contain the small one |
| Suppress zeros too | Ten cells of 9 under a total of 90 to 99 are then determined instead |
| Protect an export if any difference is small | A difference is a cell of a joint table that no total gives, so all exports would need bands, which the proof covers |

**Test.** `answer.TestEdgesOfBandsDoNotDetermineASmallCount` expects the failure. It had asserted the leak.
