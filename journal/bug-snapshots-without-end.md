# A restarted validator fetches snapshots without end

Open, and no fix has been tried. **Found by** a model's trial of the limits. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** Peers keep the blocks of two ended rounds, and a lag of two rounds selects another whole snapshot.

**Expected to fail:** `catchup.TestValidatorCatchesUpWithASnapshotThatTakesSeveralRounds`.
