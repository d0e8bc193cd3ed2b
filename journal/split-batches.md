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

The last three rows remain a known issue. A lost credit is worse than a rounding error, so the slots take priority.

## What failed first

A test that restarts a member's gateway between split batches lost credits in two ways.

- A light gateway decodes the roster and does not seal it, so its S was 0 and it kept no slots. It now computes S from its own workstations, the only ones whose weights it knows.
- The validators return the slots of interrupted batches only when the ledger accepts their replacement. With a slow ledger they refused the second part, so a restarted member now sends one part at a time.
