# A wiped validator fetched blocks and a snapshot at once

**Found by** a model's [trace of a wiped validator](open-download-bugs.md#does-a-snapshots-transfer-resume). For a snapshot of 11.6 MB it received 11.7 MB of blocks and 4.3 MB of the snapshot.

**Cause.** Both fetches ran until one won. Stopping the blocks showed a second cause: an answer proves that the peer's log extends the own one as of the request.
If a block was executed in between, the whole answer was rejected with its 4 MB of parts.

**Fix.** The snapshot is preferred, because it is seldom larger than the blocks that lead to it and omits the held parts. While f+1 validators are two rounds ahead and its bytes arrive, the ledger fetches no blocks or payloads (`IsAwaitingSnapshot`).
Certified parts are stored without the proof of the own log, which only the installation needs. The test's validator now receives 11.9 MB instead of 16.0.
On real processes with 60 studies and 5 Mbit/s, one that was killed after 8 MB was ready after 16 MB instead of 19.

Blocks are fetched too after 3 s without a byte, and after 30 s without a verified part, so a peer that withholds or trickles a snapshot stalls nobody for longer.

**Cost.** A wiped validator that gets no snapshot starts its blocks 3 s later. It learns of early enrollments only with the snapshot, where the first blocks used to bring them.

**Limit.** Below about 1.2 Mbit/s an answer takes over 30 s, and both fetches run again.

**Tests.** `catchup.TestWipedValidatorFetchesEitherBlocksOrASnapshot`, `catchup.TestWipedValidatorFetchesBlocksIfNoSnapshotArrives`.
