# A restarted validator fetched snapshots without end

**Found by** a model's trial of the limits: with 12 MB of state on 10 Mbit/s, a validator that had been down for 10 s installed 13 snapshots in 150 s, and never became ready.

**Cause.** Peers kept the blocks of two ended rounds, and a lag of two rounds selected another whole snapshot.

**Fix.**

- Validators keep blocks until those have twice the snapshot's bytes. A link that can follow the ledger carries a snapshot before the ledger has made as many bytes of blocks.
  A retention in seconds would have needed the link's real rate, and would not bound the disk.
- After a snapshot, a validator asks for another only once no block has arrived for as long as that one took, up to 30 s.
- A request lists the parts that the validator holds. An answer ends after 4 MiB of others, and those go to the disk, so the transfer survives a round's end and a restart (`catchup/snapshot_parts.go`).
  If the studies change faster than their parts arrive, it falls back to one whole snapshot.

Omitting the held parts alone would not do, because the first part changes in each round and can be large. In the trial, the validator is now ready after 1 MB instead of never after 180.

**Cost.** Up to twice the snapshot's size in blocks on each validator's disk. A validator's restart drops the older blocks after two rounds, as before.
While peers still have the blocks, a validator fetches those and the snapshot at once until one wins: a wiped one took 17 MB for 60 proposals of 11 MB in all.

**Tests.** `catchup.TestValidatorCatchesUpWithASnapshotThatTakesSeveralRounds`, `catchup.TestSnapshotTransferRepeatsNoPart`.
