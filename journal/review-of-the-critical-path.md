# A model review of the commit path, fetches, stripes and pacing

A model that wrote none of them read the protocol changes from 5c571aa to acbe444 as they landed, and each fault test
that they changed or deleted. It found no fork, wrong sum, exposed update, lost or doubled credit, or false evidence.
It found seven faults of liveness or speed, and proved each with a test that failed. All times are virtual, from one run.

## Faults

| Fault | Measured | Cause | Test | Fix |
|---|---|---|---|---|
| f validators stall the ledger if each honest one has slow paths to some others. Also in 5c571aa | No commit in 5 minutes and 420 terms | Three limits on a leader ended terms before their first commit, and such terms raised none of them | `TestSlowPathsToEveryLeaderDoNotStallTheLedger` | 880b710 |
| f announcers hold the fetch of a payload with padding | 22.3 s instead of 1.0 s, with f = 5 at 100 Mbit/s | Up to 8 MiB from each counted as progress, at a rate that fell with each failure | `TestFaultyAnnouncersGainLittleByTrickling` | c932088 |
| After that fix, they censor the payload | No commit in a minute, instead of 1.1 s | Retracted announcements restarted the fetch before the holder's turn | `TestRetractedAnnouncementsDoNotRestartAFetchBeforeTheHoldersTurn` | c3374be |
| One validator sets another's uplink rate | 0.9 Mbit/s instead of 900 | Forged times wrapped a sum to 0, which listed its path again in the sample | `TestOnePeerCountsOnceInASample` | 0aad762 |
| One peer raises a downlink's rate | A queue of 1.3 s instead of 0.1 s | Any peer's bytes aged the estimate | `TestOnePeerCannotRaiseTheRateBetweenRounds` | 0aad762 |
| One of 4 validators keeps a round from ending, if the honest early sums are lost | No result in a minute | The candidate named its senders, not their sums, and the liar replaced its wrong sum by the right one | `TestCandidateIsDiscardedWithASumThatItsSenderReplaces` | a432918 |
| A head's spare shards are never sent | 0 shards | Another gateway credited the last workstation, which ended the batch first | `TestSpareShardsAreSentWhenAnotherGatewayCreditsTheLastWorkstation` | acbe444 |

The reviewing model wrote the fixes 880b710, c3374be and acbe444, so those have had no independent review.

The second fault came with the deletion of `TestFaultyClaimantsCannotLengthenTheFetchTimeout`. It tested a structure that
was replaced, but its property still applied. Tests that drive the adversary through messages survive such a change.

## Why the shorter commit is safe

The implicit block goes through `SignVote` like any other, so a validator still signs one header in a view, after a sync.
An honest leader has voted for it or proposed, never both, so no false evidence arises. A vote in view v still implies that a
quorum has synced a certificate of view v−2, on which the restart rule rests. The review missed that each peer sent its
certificates to a lagging validator, which the author found (42457c0).

## Changed fault tests

- The coalition's pinned seeds became sweeps of seeds 0 and 1, but its three mutants first failed at seeds 2, 2 and 5. The sweeps
  now start at a failing seed. That drifts with each change of timing, and only the mutation run notices. The five old seeds passed at 8010a4c.
- `TestKeysOfOneHospitalShareTheirExtraConnections` has no replacement for a validator's hospital. Its k keys may now hold 8k
  connections instead of 4k+64. The limit of one key fell from 32 to 8, which made the runners evict each other;
  their fix, aa8d687, changes no limit and makes `promisecheck` stricter.
- The simulated socket now buffers as much as the real one. It is no easier: the previous pacing fails one test with it.
- A joining validator with a stale genesis file gets the founders' 6 s in the simulator's bounds, for the wait in `docs/trust.md`.
- `TestSumIsDecodedWithoutDigests` lost all digests for good, and its replacement for 5 s, since they are now repeated.
- The disperser's test allows one shard after a cancellation instead of none, because it now counts at the link.
- The other changed tests of the ledger's fetches, stripes, split deliveries and garbage updates are as strict as before.

## Open observations

These were derived by reading, and not tested.

- The ring's order is the same in each round, and members choose their position by their size. Privacy holds for every order.
  But 37 faulty members, which is more than f, can isolate a workstation and so abort each round.
- With less than 1 GiB of free disk, faulty members that fill the pool of memory make honest members' messages fail.
- The simulator's lying gateways join the halves of a delivery, so only `custody/draft_test.go` sends a false half.

One guess was not confirmed: an author's copies with a wrong signature did not keep a fetch from ending, with f = 8.

## Scope

Read: the commit path and the ledger's fetches; early notices; abbreviated certificates; batch slots, sealing, split deliveries
and spare shards; the ring; stripes and decoding; running sums; members' pools and the light gateway's reads; pacing; the noise's
loop; and the governance rules that the migration now shares. `make test-upgrade` passed at acbe444 from both releases.
No change touched how a workstation draws or keeps its keys and masks. The fixes of the [final sweep](final-sweep.md), up to a612cb3,
and their change to the simulated client were read too, with no finding.

Not read: most of the changes to `cli`, the dashboard, `node/logstore` and the heap's limits; the renaming in 81395bd; the last
parts of e5a5d32; the removal of the raw socket calls; the benchmark runner, `tools` and `python`. Nothing ran on real links or under the race detector.
