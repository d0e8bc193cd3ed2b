# Review of the tests that changed with studies

A model that had not written them read every changed line of the existing tests and of the simulator's checks from 7310012c to 20fbf91f, and
eight older changes. Of the scenario runner and `promisecheck` it read the result, credit and log checks. A verdict without a change is from reading alone.

## Since 7310012c

| Change | Verdict | Now |
|---|---|---|
| The retention tests had their own copy of three calls that end a round | Weaker: a wrong order in the product would pass | They call `carryStudy` |
| The simulator required only t+2 hospitals in a study's release | Weaker than for study 0 | With at most t faulty hospitals credited, it also requires two honest updates of comparable weight |
| The simulator requires no comparable weight under `privacy=differential` | Right: the product has no such rule there. `checkNoise` requires the variance instead | |
| The simulator's store size and progress timeout have further terms | As strict: the terms belong to studies and policy votes | |
| `TestGatewayLimitsOwnUploadsThatShareASaturatedLink` | Stricter: it was an expected failure | |
| `promisecheck` identifies a commit by its digest | Stricter: a second block at one height counts | |
| The simulator lets a query with noise end without a release | As strict: only after a roster, and then it forbids any further round | |
| A query's golden manifest and the Python tests of its sums have a salt tensor | As strict: the sums are unchanged | |
| The validator's test of metric names skips those of studies | As strict: a test of the dashboard compares those in both directions | |
| The simulator follows the heartbeats of twins by their key | Looser, and right: a validator cannot tell twins apart, and the documented bound allows a feigned failure one restart | |
| Two cases of remote chains moved to a test of protocol 4, and the fixtures of `round` have version 5 instead of 0 | Stricter: the limit exists only in earlier protocols, and the other tests now run the current rules | |
| The largest histogram has `max` 49,998, and a value at `max` has its own bin | As strict: the same number of sums, and the former case remains with wider bins | |
| Mutations follow moved code | The same bugs | |
| All others | New signatures, or added cases | |

## Older changes

| Change | Verdict | Now |
|---|---|---|
| 3413bec8, the stored version 2 follows a repeated round | As strict: each repeated round needs all contributions, and a published one must follow | |
| 6db96e98, the spool's tests have one vector less memory | As strict: it restores their condition of two resident updates | |
| 8a6196dc, twice the rounding error in the examples | Looser, as documented, and only for a result of exactly 0 whose expected value has changed its sign | |
| a113fb96, another detector for a light gateway's deadline | Stricter: the former test remains | |
| 1865249b, a slower link in the cycle test | Stricter: with a kill in round 1, no timeout can satisfy the lower bound | |
| `closeWithWrongStripes` lags by 200 ms instead of 100 | Weaker: no test had a validator that expands while liars serve it stripes. That it expands its quota of 3 is correct, because no peer has taken over yet | Both lags run, with at most 3 and 0 stripes |
| `TestGatewayAmongManyHospitals` allows 3 and 6 s instead of 1.5 s | The longer pause is the design, but the limits had up to 0.66 s of slack. The delays are 0.34, 2.34 and 5.55 s | The pause and 100 ms |
| The low estimate of `TestSealingFollowsTheCertificatesAndNotTheEstimatedRate` is 9 s instead of 30 s | Weaker: it hid what a wrong estimate above `grace_period` costs | The case is back, and each case limits the wait |

With that wrong estimate, 14 updates that arrive a second apart form one batch instead of three, and the first waits 19.9 s for its receipt instead of 5.1 s.
All are credited. The old expectation cannot return, because before its first batch a gateway cannot tell that estimate from a slow link,
on which a second batch would take as long again.
