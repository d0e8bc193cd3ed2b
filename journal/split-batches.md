# Split batches of a heavy hospital

With two mask layers, one norm proof covers a batch, so the budgets of its members have a maximum sum. The scale fell until the heaviest hospital fitted one batch.
Founding checks equal weights, so a heavy or lying hospital lowered everybody's precision: [a model's trial](trial-of-exact-averaging.md#known-issues) measured 8% instead of 1%.

| Option | Result |
|---|---|
| Found for the worst weights | Refuses 60 hospitals of 40 with 100 million parameters |
| Keep the scale, with any number of batches | A liar's weights would set its slots and the close bound |
| Keep the scale while each hospital needs at most four batches | Chosen. Rosters with equal weights keep their scale and their bound |

## Design

Let C be the maximum sum, T a hospital's sum and m its largest budget. A batch is full when a ready member does not fit, so it holds more than C − m.
In any order of arrival, 1 + S batches therefore suffice if T + S·m ≤ (1 + S)·C. The roster lowers the scale only as far as that needs, and never below the former one.
S is at most 3, `own_batch_budget` − 2 and `guest_batch_budget` − 1.

Own and remote batches use one function to split, and one to count the slots that the missing workstations may fill. The remote count followed the roster's order before, which was no upper bound.
H grows by 2·S·(B + 2·E), for the last batches and the standby's repetition. Every gateway gets the S of the heaviest hospital, because it may take that hospital's uploads.

## Figures

`ComputeRoundingError` for sealed rosters and one flat tensor. It is 0.46% with equal weights.

| Roster | Parameters | One hospital's weight | Error | Batches |
|---|---|---|---|---|
| 4 × 400 | 5 million | 4 times | 0.46% | 3 |
| 60 × 400 | 5 million | 2 times | 0.46% | 2 |
| 60 × 400 | 5 million | 4 times | 0.46% | 4 |
| 60 × 40 | 100 million | 4 times | 0.46% | 2 |
| 60 × 500 | 5 million | 4 times | 0.70% | 4 |
| 60 × 400, 26 of them nearly weightless | 5 million | 6.4 times the mean | 1.05% | 4 |
| 60 × 400, `own_batch_budget=3` | 5 million | 4 times | 1.6% | 2 |
| 60 × 400, `own_batch_budget=2` | 5 million | 4 times | 6.4% | 1 |

A lost credit is worse than a rounding error, so the slots take priority.

## Any weights

The last three rows were a known issue. S is now at most 7, which the default slots allow and which gives the first of them 0.46%, and founding and proposals refuse the settings of the other two.
A lower weight cap in such a roster was rejected: it replaces an unbiased error with another mean, and a cohort's weights are frozen.

The refusal needs a bound for all sample counts. It is on the members' squared errors over their squared norms, which is the error at equal weights over N·Σw². Let q be the largest quota, B = 1 + S, R the cap ratio and φ the survivor fraction.

- The hospital that sets the scale fills B batches, each but the last short by one member. By Cauchy-Schwarz, its squared budgets add up to at least those of q equal members in one batch, times q·B²/(q − 1 + B²).
- N members share those squares, which costs a factor N/q. But at least s members have 1/R of the cap, and N ≤ 2f·q + s/φ, so that factor is at most max(2f, R²/φ): 64 by default, which is B².

A hospital of over 1,024 workstations gets no split batches, so 4 hospitals of 16,000 with a million parameters, which could reach 37%, are now refused. `TestLargestAcceptedModelIsPreciseUnderAnyWeights` seals the worst rosters at the largest accepted model.
A cluster in the tests is too small to need more than four batches. With the least scale raised to 2²⁸ for one run, eight batches at the deadline were all credited.

## What failed first

A test that restarts a member's gateway between split batches lost credits in two ways.

- A light gateway decodes the roster and does not seal it, so its S was 0 and it kept no slots. It now computes S from its own workstations, the only ones whose weights it knows.
- The validators return the slots of interrupted batches only when the ledger accepts their replacement. With a slow ledger they refused the second part, so a restarted member now sends one part at a time.
