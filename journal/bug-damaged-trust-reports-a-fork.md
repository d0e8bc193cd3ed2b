# A flipped bit in `trust.json` made the agent report a rewritten ledger

A model's trial of clients found it. With one changed bit in the pinned root hash, the agent wrote `conflict.json` and exited at every start.

**Cause.** Only invalid JSON counted as damage, and the pinned checkpoint was used as evidence without its signatures being checked.

**Fix.** The saved state ends with a checksum, and the pinned checkpoint must have a quorum of its epoch. After a failure the agent continues from
its latest receipt that verifies. A validly signed other history, or another ledger, still stops it.

**Test.** `TestAgentRecoversFromAFlippedBitInItsTrust`.

**Cost.** One checkpoint verification at each start.
