# After a clipped round, the noise ruined matrices in unequal units

**Found by** a model's search, on real processes, for side effects of [the floor for decayed weights](bug-noise-missed-adaptive-decay.md). No release has it.

**Symptom.** Signed matrices with large values lost their accuracy and did not recover, although they started from zeros. These are the points lost to plain averaging in rounds 6 to 16, with 4 workstations:

| Model | Before that floor | With it | Now |
|---|---|---|---|
| Centroids or coefficients of 10 classes, in units of 100 and 1/3 | at most 0.2 | 47 to 68 | at most 0.3 |
| Sums XᵀX with 40 absent standardized codes among 60 features | 1.8 to 2.3 | 14 to 16 | 2.8 to 3.4 |

**Cause.** The rule for static lines took a tensor's change relative to its global values, but a line's relative to its trained ones. After a clipped first round, the former is huge and the latter is 1.
So each line in a small unit passed for static and got the floor. It fell from that noise in the next round, passed for decayed weights, and got the floor again.

**Fix.** A static line must also change little relative to its global values.

**Tests.** `TestColumnsInASmallUnitAreNotStaticAfterAClippedRound` and `TestNormalEquationsWithStandardizedCodesKeepTheirAccuracy` failed before.

**Cost.** The false match also gave the floor to some absent centered codes in XᵀX. [Their rare codes](bug-second-moments-leak.md) show in 2 of 64 matrices, for none with the bug and 53 before that floor.
