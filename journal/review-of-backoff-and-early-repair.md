# A model review of backoff, readiness and early repair

A model that wrote none of this code read the Go changes from 57a97fc to ff063b4 for a lost, doubled or forged record, a fork,
a wrong sum, an exposed update or a stall. It then compared each replaced test with its predecessor.

## Finding: faulty announcers could take every retry of a payload

Announcers get requests in turn, by one cursor for all digests. The cursor could not pass a peer with an unrequested offer, until
the [backoff](overload-after-outages.md) let offers wait. During that wait one faulty peer announces new digests, which moves
the cursor to a second one. The second announces the real digest, gets the retry and withholds the answer. So after one lost
honest answer, the honest holder was never asked again. A notice that waits for that payload could stay blocked.

| Requests to the honest holder in 60 s, in `TestFaultyAnnouncersCannotTakeEveryRetryOfAnOffer` | |
|---|---|
| ff063b4 | 0 |
| Each digest remembers its retried peers, which yield to the others for one pass | 5 or more |

The test shows the starved request; a stalled round was not reproduced. The simulator missed it because none of its behaviors
coordinates false inventories, and the backoff's own test has one digest.

Holding the cursor at a delayed offer was rejected by argument: a faulty peer with such an offer would be first for every other
digest too. The cost that remains is up to 4 s for each faulty announcer after a lost honest answer, or 76 s for 19. The close
bound assumes that messages within the connected quorum arrive, and does not include this.

## Read without a finding

These are arguments from reading, not proofs.

| Part | Why it holds |
|---|---|
| Repairs and substitute sums before the close | They carry only shards of sums of finalized, masked updates. The privacy tests already give the coalition every masked update. Shares, hospital sketches and unmasking still wait for the close |
| The sum | A shard sum counts only for the current number of batches, and the masked sum still needs k+f matches after the close. A lost early request is repeated after the close's timeout |
| Stripe counts | A repeated digest only permits a pause of 1 s at most |
| Readiness | It takes f+1 claims, so an honest validator has ended the phase. It affects only clients, whose refusal is not final |
| Large answers | Memory stays within two frames. A faulty peer can hold the oldest read, which leaves each honest answer one timeout instead of two. That matters only on a downlink too slow for that timeout |
| The timeout of a skipped round | It is local, and still covers the largest pending hospital on one core. A slower honest hospital becomes `overdue`, never `guilty` |
| Opening the store | Temporary files are removed and the directory is synced under Pebble's lock, before any caller can list a blob |

## Replaced tests

| Test | Verdict | Evidence |
|---|---|---|
| The removed `TestBucketKernelsMatchReference` | **Weaker; tightened** | `TestSketchesEqualTheReference` passes with a kernel that leaves a sum of exactly p unreduced. The new `TestAccumulatorsReduceSumsAroundTheModulus` fails with it |
| `TestSecondOldestLargeAnswerOfAKindIsClosed` | As strict | The same sizes, and exactly one closed read. Another test detects the closing of the oldest |
| The split mutation of a stalled standby | As strict | Both halves are detected. The second is the former mutation, and a unit test now detects it |
| `TestOnlyStrikesOfAppliedRoundsExpire` | As strict, for a changed rule | Exact counts for all four triggers. It detects its mutation |
| `TestUpdateIsNotMaskedWithoutAWritableDirectory` | As strict, for a changed rule | It requires the error and the setting's name. `CHANGELOG.md` has the upgrade step |
| The metrics term of `checkStoreSize` | As strict | Read only. It is 0 in every schedule that existed before. With a metric it is loose, at one metric vector for each workstation |
| `TestHangingCommandCostsOneRound` | As strict | Read only. The same outcome, reason and dropout count, and credit in the first round without a hang |
| `TestTrainingThatNeverFitsIsReported` | As strict if round 3 is published | Read only. Otherwise it checks the first published round after it |
| `TestJitterOfOneProbeDoesNotEndTheInitialGrowth` | As strict as the growth allows | It fails with 8 probes, which suffice without jitter. The former 6 need the former growth |
