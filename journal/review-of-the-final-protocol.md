# A model review of chains, standbys, share encryption, pacing and studies

A model that wrote none of this code read it for lost, doubled or forged records, forks, wrong sums, exposed updates, crashes and
stalls. It followed one update from the trainer's file to the next model. It found three faults that slow a round and one false
error, and none that breaks safety or privacy. It is a reading with targeted tests, not a proof.

## Faults

| Fault | Before | Fix | Why the tests missed it |
|---|---|---|---|
| A pacing probe needed n−1−f = 40 replies, but a quorum of 60 has 39 peers. With 20 validators silent, the rate froze | 2.56 times a 100 Mbit/s link with a queue of 62 s; 26% of 1 Gbit/s | q−1 replies. At least half of them are still honest. Both links now carry at least 93%, with a queue of at most 50 ms | The two counts are equal for n = 3f+1, the test silenced only 19, and the simulator models pacing without probes |
| Each arriving shard sum postponed the request for all sums by 1 s, so faulty senders gained f seconds that the close bound lacks | A vote after 3.8 s at f = 4 | Arrivals postpone the first request by one timeout at most: within 2.5 s | The attackers withheld or corrupted their sums, and never sent them late |
| A peer's pacing was fixed at its first address. A standby that was enrolled on loopback and then moved got unpaced data | Not paced | Such a peer leaves the mesh and joins again | No test moved a peer between the two kinds of address |
| `demo --set server_optimizer=…` compared the step with the plain mean | Exit status 1, with a report of a wrong model | It checks only the credits for an optimizer, and says so | The two features were written at the same time |

Dropping the postponement altogether was rejected without a measurement: a congested link would then get three times the sums sooner.
The promise that no round moves the model by more than its budget was false under a server optimizer, and is now about the aggregate.

## What held

| Subject | What was checked |
|---|---|
| Chains | The ledger accepts only a child of the head, also if the parent is of another chain or is a check-in group. The manifest's digest covers the cumulative fingerprint. The increment check is skipped only for a finalized batch. Shards stay on disk until the round ends. A restarted gateway's sibling loses or wins cleanly |
| The difference of two batches | It keeps its pair masks with credited neighbors, and sketches use only heads |
| Standby | Every index into the committee by a sender or an author. Its messages are a fixed list, and its payloads only certificates. Quorums, deadlines, the median and the round trip iterate over the committee. Its heartbeat holds only the grace period |
| Share encryption | The key covers the context, the index, both encodings and the shared point. Related keys, copied ciphertexts and small orders gain nothing. Two curve libraries decode a mask key, but they could differ only on non-canonical encodings, which are of small order or have no known logarithm, so nobody can share them |
| k sums and k+f digests | The candidate and its digests come from the same k sums. A count of batches names the same prefix on each honest validator |
| View timeout | Liars can lower the q-th round trip, but not the timeout below its configured value or its backoff |
| Optimizers and rollback | The state follows the algorithm and the manifest, and a rollback's target stays retained. The simulator had no optimizer. It now checks the state's digest and retention, and 200 schedules at n = 4 pass with FedAdam. It still has no metrics or rollback |
| A quorum restored within a round, without shares or shards | The round ends as `failed` after the recovery timeout, 12 minutes at n = 4, and the next one publishes |

Left as they are: the transport's work budget counts a standby as a hospital, so 60 standbys halve each peer's share. The recovery timeout
counts all batches where only heads are repaired, which makes it longer than it need be. `ApplyAggregate` serves only tests.
`ListUnmaskTerms` and `KindLedgerBulkBase` were dead and are removed.

## The simulator's bound on the store

A stall schedule with every round investigated exceeded it, and the answers were the first suspect. A listing by table cleared them.
In seed 32, 480 of 764 KB were 2,850 stored payloads, nearly all junk notices of two faulty leaders. Each orders a quota of 384 for the next
round. The ledger may order them again in that round, and each abandoned block that a validator voted for keeps a copy until
pruning. Investigations had raised that quota from 256, and the bound had no term for it, so the test was wrong.

Seed 32 passed by the time of the review, and seed 478 failed with 855,441 of 828,416 bytes. Deleting abandoned copies at once would need
overlapping range deletions, which take quadratic memory in Pebble. A larger limit would weaken every schedule. So the limit is unchanged, and
leaves out the measured size of at most two copies of each junk payload.

## Garbage hidden in an edge to a silent workstation

| Silent neighbor | Result in the simulator |
|---|---|
| An accomplice, n = 7 | 8 of 16 rounds skipped, exactly 4f. Then both hospitals are off the rosters |
| Honest, with its update lost, n = 4 | 6 of 6 rounds skipped, beyond 4f = 4. The 4 verdicts until then are honest strikes, and nobody is guilty |

The ledger sees the same entries in both cases. Opening the edges to a silent workstation would expose its update to its gateway. Letting these strikes
expire would void the bound in the first case. Withholding each neighbor's clearance would let one silent workstation make all credit unverified.
So this is a limit of the design, which docs/investigations.md now states.

## Changed tests

| Test | Verdict |
|---|---|
| The demo's comparison with the mean | Weaker, since its bound includes the noise. A run without noise now requires a bound below 0.0005 |
| `TestWorstAdversaryStaysInsideTheCloseBound` | Its limit is the stated formula without Q and U. It would also have passed an attack that forced no repair, so it now requires 22,800 served shards (50,091 are) and the investigation |
| Python's `check_round` | Weaker: it had stopped checking BatchNorm's statistics, and allowed 3.2% on the clipping factor. It now checks each statistic to 7 deviations of the noise, and the factor to 10⁻⁶ |
| `TestChosenDropoutsAroundAVictim` | Stricter: only the neighbor rule now stops the attack |
| `TestRepeatedUpdate`, the bound and disk-full cases, `TestApplyAggregateKeepsGlobal` | Their mechanisms are gone. The differencing tests, `TestUpdateIsClippedToTheLimit`, `TestUpdateIsStoredBeforeItCanBeUploaded` and `TestOverflowSaturates` cover the replacements |
| The simulator's failover | It keeps the timeouts of 1 and 3 s. In 100 schedules, ca54d32 and the new code have 1,124 and 1,116 credits, 196 and 215 repair responses, and 2,184 and 1,939 retried refusals |
| `TestSlowSourcesDelayNoRepair` | Stricter: 4 slow answers instead of 16, and a limit on the time |
| The true-shard check, the paged audit, the torn write, the rounding bound, the idle timeout, the disk budget, the sampling tests, the batch fixtures, the virtual host and the mutation harness | As strict |
| The sealing tests | They test another rule, and were compared by their subjects only |
