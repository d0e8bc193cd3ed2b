# Tests that passed by their seed

**Found by** a model's review of the tests' history.

**`TestSplitBelowQuorumStallsAndResumes`** allowed 200 ms for blocks that were decided before the split. A validator may fetch such a block from its
own side much later, so the test was wrong. It now derives from the sent votes which heights were decided before the split, and allows no other commit
until the partition ends, not even in the first 200 ms. It passed with 30 seeds for each of its 12 cases, and runs 2.

**Property tests** drew a new seed in each run, so CI could fail on a commit that had not caused the failure. The Makefile sets `RAPID_SEED`.

[`TestEquallySlowLinksCauseNoRepair`](bug-repair-after-the-sum-is-known.md) showed a bug in the product.
