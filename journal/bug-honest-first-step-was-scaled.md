# Honest hospitals of unequal size got 61% of their first step

Found by a model's trial of the [protection of a first round](bug-first-limits-follow-the-values.md).

- **How it showed.** Hospitals of 100, 150, 200 and 4,000 patients trained a Cox model for one local epoch. The round was flagged, and no log named the tensor. It had been exact before.
- **Cause.** The mean was scaled to the (f+1)-th largest report. One epoch makes the large hospital's step many times that.
- **Fix.** The scaling is undone, since an honest round must be right by default.
- **Cost.** One faulty workstation can again overwrite a small tensor in that round.
- **Test.** `accuracy.TestFirstStepOfUnequalHospitalsIsExact`, which failed before.

## Two attempts to keep both

Both ran through the encoder and the ledger's rule, without the weight cap, on one tensor of value 1. Three hospitals move it by 0.001. The fourth has 20 times the weight of each, and the step in the heading.
The cells give the applied step of rounds 1 and 8.

| Rule | Honest 0.02, mean 0.0175 | Honest 0.3, mean 0.261 | Faulty -4 |
|---|---|---|---|
| First mean scaled to twice the reported limit | 0.0078, 0.0035 | 0.0078, 0.0035 | -0.0078, -0.0033 |
| To 64 times that limit | 0.0175, 0.0035 | 0.25, 0.0035 | -0.25, -0.0033 |
| Twice, with levels from the median report by credited samples | 0.0175, 0.0175 | 0.261, 0.261 | -1.7, -3.5 |

**A larger factor** still scales some honest step, and lets the faulty hospital move the tensor by a quarter of its value, also with an equal weight. So it fixes neither bug.

**Weighted reports** would also end the clipping of the large hospital in later rounds, which was 59% of the step in the trial. But one hospital with half of the weight then sets the level alone, here to thousands of times each honest report.
No weighting avoids that. Validators see the same weights and reports whether the large hospital is honest or faulty, so a level that fits its step leaves the others' range in both cases.
Such a consortium needs a voted `norm_limit`, or the same number of local steps at each hospital. The log counts the clipping.
