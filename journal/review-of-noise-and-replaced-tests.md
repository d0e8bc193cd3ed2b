# A model review of noise, votes, unmasking and replaced tests

A model that wrote none of this code read every change since b2cd543 as f colluding hospitals would, and also the norm proof and
the float encoding. It then compared each replaced test with its predecessor.

## Finding: a faulty workstation could redirect the noise of others

A statistic's noise followed the variances of its channels, and the global variances are under an attacker's influence. One
workstation of four spent its budget on one variance for 8 rounds, which raised it from 1 to 1.1·10⁷ without any oversized
update. That channel then took nearly all the noise of the layer's means.

| Noise of a channel | Relative error of the victim's other 63 means |
|---|---|
| In proportion to its variance | 0.013 |
| Half that, and half in proportion to its own difference | 0.40 |

The second row is the change that [clipping-and-noise.md](clipping-and-noise.md#noise-for-each-tensor-and-the-lag-of-batchnorms-statistics) made at the same time, for honest channels with tiny
variances. The review added the attack as `TestInflatedVarianceDoesNotTakeTheNoiseOfOtherChannels`. The earlier privacy tests
missed it because their global model was honest, and the simulator sends random integers for the model.

## Finding: the credit guarantee omitted the standby

A faulty standby can attract uploads beside an honest validator: by a false median once a batch has taken over 1 s, and now
by a false `HasOpenBatch` from workstations without credit in the previous round. The first attempt stays open, and a standby's batch
makes the ledger reject the validator's only by crediting a member. Withdrawal ends only the second attempt, once, before its
first countersignature. So the review found no direct loss of credit, but each rejection costs a rebuild, which may miss the close.
That was not tested. The simulator promises no credit beside a faulty standby, and `docs/guarantees.md` now has that condition too.

## Read without a finding

These are arguments from reading, not proofs.

| Part | Why it holds |
|---|---|
| Noise of weights | It is uniform within a tensor. The statistics take at most 0.39 of its variance |
| Votes | Totals stay below 2²⁸. A slot is checked before it is added. Any workstation can suppress a metric, as documented |
| Pending recovery messages | They are used only after the close, each secret is checked against its commitment, and an ordered message replaces a pending one. Each validator causes at most two attempts |
| Pair seeds, backup stripes | Exactly f+1 validators announce a part, and f+1 must announce a stripe. Each sender has one slot |
| Answer deadline | At most 10 minutes or `submit_timeout`, and each answer counts once |
| Unconfirmed credit | An edge to a guilty hospital still hides an update, as documented |
| Sketch kernels | Wide sums need 48 bits, and the others are reduced at each addition. Half of the reference test's elements are p−1 |
| Norm proof | Both challenges cover the statement and all earlier messages, and the batch factors cover the responses. Scalars must be canonical |
| Raw socket calls, `Domain.Hash` | TLS serializes the writes. A property test compares the hash with the library's encoding |
| Payload fetches | A longer timeout needs f+1 late claimants. A faulty source stays preferred only while it answers in half the timeout |
| `HasWaitingWorkstations` | Like `IsBusy`, one false claim holds a check-in that has reached its deadline for the grace period. Both share that period |
| `ConfirmedEpoch` | A workstation takes it only from its own hospital. A faulty own gateway can hide an epoch, as `docs/trust.md` states |
| Scaling an oversized draw | The factor falls in each pass, and the votes alone are far below the budget. This review saw the bias of the earlier redrawing, and wrongly judged it negligible |
| Evaluation points ±1, ±2, … | They are distinct and not 0, and their differences are at most n |
| Deferred checkpoint signatures, delayed acknowledgements | They change when a message is sent, not what is signed or counted |

## Replaced tests

| Test | Verdict | Evidence |
|---|---|---|
| `TestHangingCommandCostsOneRound` | **Weaker; tightened** | It passed with a mutation that also loses round 2. It now raises `submit_timeout` by a vote and requires credit in the very next round, and fails with that mutation. It passes with the vote delayed by 6 and 8 s |
| `TestTrainingThatNeverFitsIsReported` | **Slightly weaker; tightened** | It skipped a published round with another reason. It now skips only unpublished ones, and detects a report that is one round late |
| `TestJitterOfOneProbeDoesNotEndTheInitialGrowth` | **Weaker; tightened in part** | Its limit rose from 6 probes to 10 when the product's growth was lowered. It is now 9, the least that passes, and detects a reset of the growth. The slower start is real |
| `TestSoakKeepsResourcesFlat` | As strict | Detects a leak of one goroutine, or of 16 KiB, in each agent's round |
| The two aggregator tests | As strict | The same limits. Each detects its mutation |
| `TestSlowDownlinkSlowsOnlyItsOwnPath` | Stricter | The same limits, and one more case. Both detect the loss of the remembered delay |
| `TestProbesSetTheRateOfAPacedPeer` | As strict | Detects ignored probe replies |
| `TestAgentsAddFreshNoiseByDefault` | As strict | Detects no noise, and a constant seed |
| `TestBatchIsRepeatedAtTheStandby` | As strict, for a margin that was removed | Detects an ignored median |
| `TestPendingBatchesRaiseTheMedianBatchTime` | As strict, from the second batch on | Detects an ignored pending batch. Another test has the first batch |
| `TestLateHeartbeatIsReportedBeforeTheCallFails` | Stricter | Also requires the resumption. Detects a timer beyond the silence timeout |
| `TestInterruptStopsAllValidators` | As strict | Read only. A validator holds no UDP port, so it cannot cause the skip |
| The demo's `CompareWithAverage` | Looser, with the new encoding | Read only. It allows half of the largest noise deviation for scaled draws, which does not fall with the roster's size |
| `checkStoreSize` | Stricter | Read only. Old quota payloads now count, and the allowance for metrics is 0 without any |
| Transport, server and agent tests in virtual time | The same assertions | Read only. Most no longer cover TCP or Unix sockets, and their race runs use one thread |
| `TestFaultyCommandCostsOneRound` | As strict, with the hanging case above | Read only |
| The simulator's `mayBeExcluded` and `getGenesisAge` | Stricter | Read only. Fewer workstations are excused, and the disagreeing clocks are back in 3 seeds of 5. Both earlier ages remain |
| Tolerances of metrics; the variance floor; expiring strikes; unverified credit; the first median batch time; the unwritable update directory | Follow changed behavior | Read only. Metrics went from 10⁻⁶ to between 2.4·10⁻⁴ and 2·10⁻³, because a vote is 1/16,384 of the range. The study example went from 0.06 to 0.08 with its noise |

## Simplification

A search for duplicated runs found only unrolled kernels, import blocks and test setup. No new product function lacks a caller.
`ReportUpdate` computed the channel factors of a refused update, and reused one variable for two units; it now does neither.
