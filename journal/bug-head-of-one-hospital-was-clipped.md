# A tensor that at most f hospitals train got 5% of its step

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** Each site's own head was clipped in every round, and none was repeated.
- **Cause.** Such a tensor never had f+1 reports, so it counted as frozen, and had at most the largest level of the others.
- **Fix.** All such tensors share the (f+1)-th largest of the hospitals' largest reports on them. An honest hospital has changed one by that much. Each head now gets 100%.
  If at most f hospitals have any such tensor, the ledger cannot tell them from f liars who claim a frozen one, so they stay clipped and flagged until a vote fixes `norm_limit`.
- **Cost.** While an honest hospital trains its own tensor, a faulty one can give a frozen tensor that level.
- **Test.** `round.TestHeadsOfSingleHospitalsGetALevelInTheHonestRange`, which failed before.
