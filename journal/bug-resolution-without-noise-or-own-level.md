# Small values had no resolution without noise, or under a shared level

**Found by** a model's trial of the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With `noise_ratio=0`, BatchNorm's variance of creatinine stayed at 1 beside that of platelets per microliter: 84% for 99.7% | [Limits for each element](bug-resolution-of-small-elements.md) needed noise and an adaptive limit | Normalization statistics have them under all settings | `TestSmallVarianceIsResolvedWithoutNoise` |
| In a model of over 2,048 tensors, a classifier stopped after round 1 | It shared its level with a raw variance, so its integer unit exceeded its steps | A shared level is at most 16 times the norm of the tensor's values, or 256 for zeros | `TestTensorThatSharesAHugeLevelKeepsItsResolution` |

**Cost.** A statistic or a tensor with a shared level can be clipped for a round if it grows over 1,000 times. Neither rule affects the execution of a block.
