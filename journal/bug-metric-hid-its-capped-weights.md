# A metric with capped weights was printed as the mean by samples

**Found by** a model's trial as a user. One site had 4,000 samples and an accuracy of 0.6, and three had 450 in all and 0.9. `model history` printed 0.7285 ±0.00017, and the mean by samples is 0.6303.

## Cause

A metric has the weights of the model's mean, which `weight_cap_ratio` limits. The manual said samples, and no output said otherwise.

## Fix

The cap stays: without it, one hospital could select the best model by declaring many samples. Each value of a round that has capped or raised a weight now has a label, in
`model history` and its JSON, the trackers, the dashboard and `workstation.Evaluation`. It follows from counts that the log already has, so rounds of protocol 5 get it too.

## Test

`cli.TestHistoryLabelsAMetricWithAdjustedWeights`
