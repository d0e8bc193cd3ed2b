# After one large step, a tensor was wrong for 12 rounds

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** A covariance was 870% to 10% off, far beyond the printed bound.
- **Cause.** A level only halved in each applied round, although the reports showed that it was 2²⁰ too large.
- **Fix.** An inexact tensor repeats the round at the reported levels ([measured-error.md](measured-error.md)). Applied rounds still only halve, so that alternating steps cause no repetition while they are resolved.
- **Cost.** One repetition for each such fall.
- **Test.** `accuracy.TestEachRoundIsWithinItsBoundOrFlagged`, of whose 80 seeds 21 failed before, and `round.TestInexactTensorRepeatsTheRoundAtTheReportedLevelOrDigits`.
