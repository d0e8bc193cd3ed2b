# The downloads of many studies evicted each other's pieces

**Found by** a model's trial of [the resumed downloads](bug-frozen-model-never-arrives.md). A member that joined 6 studies downloaded 304 MB for 180, and earned its first credit after 178.

**Cause.** The open round's model came first, so the downloads took turns, and the disk kept the pieces of only two models.

**Fix.** The disk has room for each study that lacks a model. A light gateway gets the models of the studies of which it holds none one after another, smallest first, after all others.

**Cost.** More disk during such a download. A validator's downloads still take turns, and each turn cancels the pieces in transit.

**Test.** `light.TestGatewayGetsTheFrozenModelsOfManyStudiesOnce`.
