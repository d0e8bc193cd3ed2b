# The examples' check of the noise had been loosened

**Found by** a model's review of changed tests.

**Symptom.** `test_examples.py` allowed 19 deviations of an upper bound on elements that can be decoys, and left up to a tenth of all elements out of the lower bound on the noise's norm.

**Cause.** A decoy is not normal, so 7 deviations were wrong for it, and the reference had only a bound on its floor.

**Fix.** The reference gives each element's exact mixture of variances, and converts its error to a normal score. Both limits of 275925f apply to all scores again.
On a run of `scans`, the scores of its 400 to 1,200 possible decoys had deviations of 0.97 to 1.01 in each round.

**Test.** `test_pytorch_network_learns_to_detect_lesions` and `test_flower_client_matches_central_training`.
