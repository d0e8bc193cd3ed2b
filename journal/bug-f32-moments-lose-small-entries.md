# F32 moments over many decades lose their small entries

Fixed: the smallest F32 tensors, up to 16,384 elements, now have [digits](units-and-digits.md#digits). Larger ones still need F64.

A tensor's unit follows the norm of its differences, whereas plain F32 averaging keeps 24 bits of each element. Only F64 tensors had [digits](units-and-digits.md).
With 4 workstations and no clipping, the largest difference from plain averaging in 16 rounds is:

| Model | F32 | F64 |
|---|---|---|
| XᵀX of 8 features with means of 20 deviations, over two decades | 2.6 points | At most 0.1 |
| XᵀX of 24 raw features and indicators | Indefinite in 2 rounds | At most 0.1 |
| A covariance over nine decades | Indefinite in 15 rounds | At most 0.1 |
| BatchNorm variances over eight decades that start at 1, with a momentum of 1 | 0.9 points in round 1, and none from round 3 | Not run |

With digits, `accuracy.TestF32TensorsOverManyDecadesAreAsAccurateAsWithPlainAveraging` passes. They change the length of the update and the aggregate of nearly every model.
