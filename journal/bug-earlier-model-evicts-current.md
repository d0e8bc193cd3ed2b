# `GetModel` of an earlier round made `Mask` fail

**Found by** a model's trial, as a lead about the Go library. A test confirmed it.

**Symptom.** After `GetModel` or `SetModel` on an earlier `Round`, the current one's `Mask` failed with "call GetModel before Mask", although that call had succeeded.

**Cause.** The client held only the model that it had got last.

**Fix.** It also keeps the latest round's model while another is cached.

**Test.** `TestModelOfAnEarlierRoundDoesNotEvictTheCurrentOne`.

**Cost.** Such a program holds two models until it downloads that of a later round.
