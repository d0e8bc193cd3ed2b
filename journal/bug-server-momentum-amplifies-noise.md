# The default server momentum amplifies the noise

Open, as in 275925f. **Found by** a model's trial of the default noise on real processes.

**Symptom.** Under `fedavgm`, 4 sites each sent their own fit of a 10 × 120 classifier that starts at zero. Points lost in rounds 51 to 60, with 2 seeds:

| Features | Default noise | `noise_ratio=0` | `server_momentum=0.5`, rounds 11 to 20 |
|---|---|---|---|
| Standardized | 19, 20 | 0.5 | 2 |
| Standardized, fits vary by 40% | 39, 42 | 5 | 3 |
| Unscaled | 76, 77 | 0.5 | 2 |

**Likely cause.** The noise is proportional to a fit's distance from the global model, and momentum feeds it back into that distance.

**No fix was tried.** A lower default for `server_momentum` is the first candidate.

**Test.** `TestStandardizedClassifierKeepsItsAccuracyWithServerMomentum` passes with 0.5, and is an expected failure with 0.9. It loses only 2.9 points there, so it lacks part of the cause.
