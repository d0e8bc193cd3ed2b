# The independent promise check

**Problem.** The product and the benchmark's checks have the same authors and share code, so one mistake could hide in
both. This check is by a model that wrote neither. `tools/promisecheck` imports nothing from the module: it has its own
workload, contribution digest, quorum and log replay. Its tests doctor a record in 30 ways, mostly under a valid quorum of
signatures, and require the right promise to break.

## The promises

| Promise | Stated in | From a record |
|---|---|---|
| A receipt needs a quorum, and survives f faults and any crashes | Requirements, guarantees | Quorum of the right epoch; the proof is recomputed from the final log |
| One order, no fork, no quiet rewrite | Requirements, ledger | Each log and each checkpoint that a client saw is a prefix of the longest |
| One aggregate, exactly the sum of the credited | Requirements | The sum is recomputed from the seed, for the ledger and each validator |
| Withheld, forged, late or absent updates are not counted | Requirements | Yes |
| One credit a round; replays fail; only under the own signature | Requirements, audit | Yes, with enrollment, hospital and sample cap |
| A final refusal is final | Package `workstation` | Yes |
| A punctual workstation of a healthy hospital is credited | Guarantees | Yes, in published rounds |
| Too few survivors abort, with no share released | Requirements | Survivor and hospital counts, recovery messages, unchanged model. Not the neighbor graph |
| Rounds close within the bound, and on the period | Requirements, guarantees | Against G + 4·L only, which is stricter |
| Without a quorum nothing is finalized; it resumes in 5 s | Guarantees, ledger | From receipts, and from debug logs |
| 19 faulty leaders leave a gap of at most 10 s | Ledger | From debug logs, in the recovery phase, where work is always pending |
| Changes need a quorum and start at a round boundary | Governance | Yes. The old quorum's signature of the epoch entry is not exported |
| Only equivocators are accused | Ledger | Yes |
| Memory, descriptors and disk are bounded | Limits | In runs of 100 rounds or more. Goroutines were sampled through pprof |
| No f hospitals learn an update | Requirements | **No.** Package `privacy` |
| Sync before signature; a corrupt disk stops a validator | Guarantees, limits | **No.** A kill keeps the page cache, so this takes power cuts or the simulator |
| Unknown keys get nothing; size and rate limits | Limits | **No.** Tests of `transport` and `node` |
| A retry gets the same entry; a bit-identical model; no clipping or overflow; identical statements; backup and restore | Protocol, models, audit, operations | **No.** Their packages' tests |

The repository states the requirements' 2f+1 as q = 40 of 60; the checker demands q.

## Runs

All ran on one 32-core machine that other jobs overloaded (load average 125 to 680), so times are pessimistic. No run broke
a safety promise.

| Run | Result |
|---|---|
| `soak`, before the fixes | 500 of 500 published, 13,961 receipts, 50 faults. Peaks by fifth: 174, 184, 188, 186, 189 MB resident; 76, 76, 80, 81, 77 descriptors; 16, 26, 38, 41, 42 MB of disk, of which 31 MB are four recycled write-ahead logs. 75 to 115 goroutines on the two validators that never restarted |
| `soak`, after them | 500 of 500 published, 13,961 receipts. 176, 185, 193, 191, 194 MB; 71, 72, 71, 80, 74 descriptors; 16, 25, 37, 41, 42 MB of disk; 73 to 109 goroutines. Longest close 26.8 s (9.5 s in the first soak; not investigated), against a bound of 87 s |
| `leaders-and-restarts`, 60 | Gap 0.81 s with 19 leaders dead, 0.84 s silent. All killed in each phase: 1,198 receipts kept, first commit after 1.2, 2.2 and 1.7 s |
| `bare-quorum`, 60 | Both splits finalized nothing. Resumed after 1.5 s (10 s split) and **6.3 s** (70 s split). Exactly 40 published in all three layouts |
| Split 8/5 of 13, three times 10 s and three times 70 s | Resumed after 106, 6, 48 ms and 83, 12, 23 ms |
| `period-forced-repair`, first | Failure 2. Five rounds closed in 0.3 to 1.6 s and one in 25.7 s; the bound is 138 s |
| `period-forced-repair`, second | 23 certificates with garbage, exact sums, closes of 0.23 to 0.94 s, uploads ended within 58 ms of the period |
| 8 external validators: all killed, one removed, one killed again | All kept, across the change of epoch |
| `generate --max-hospitals 13`, seeds 7101 to 7112 | All kept; one abort. Longest close 0.1 to 1.7 s for the first seven, and 4.6 to 34.8 s for the last five, during a load peak that also slowed the soak |

## Failures and findings

1. **A delivery that could not be certified held its workstations and the whole grace period. Fixed.** A gateway gave up
   only after more than n−q refusals. It ignored dead validators, so 20 refusals and 4 silent ones left it waiting at
   n = 60. It also ignored validators that report the delivery missing after each copy, which is what the honest code
   inside `corrupt_data` sees, because peers answer about the forged manifest. Now it counts who may still acknowledge.
   Giving up for good would spend the hospital's round on a passing outage, so it releases the workstations, stops
   being busy and goes on delivering. With 13 validators and 4 liars, side by side: `close_s` 10.35, 10.09, 10.25 before
   and 0.14, 0.22, 0.09 after; `ingest_s` 10.1 to 13.6 before and 5.8 to 6.5 after. Tests: `gateway.TestBlockedDelivery*`.
   A liar can still claim to be busy, or send heartbeats and never answer; the term G covers both.
2. **`commit_garbage` never acted in its first run. Fixed in the behavior.** It waited for its own shard, but messages to
   oneself bypass the host. The runner's check for idle behaviors caught it.
3. **6.3 s to resume after the 70 s split at n = 60.** Validator 10 was reconnected and had elected a leader within
   a second, and that leader lost its term. The validators' view timeouts were up to 3.3 s, which means that they had
   measured timer or sync delays near 1 s, far outside the condition of 400 ms. The unrelated 13-validator run stalled in
   the same seconds (its close of 25.7 s). At n = 13 the length of the split made no difference. So overload is the
   likely cause, but that is an inference. It was repeated on a quiet machine; see below.
4. **The runner could not follow a change of validators. Partly fixed.** Its checks knew only the founders' keys, and its
   liars kept signing for epoch 1. It now follows epochs, and liars turn honest at the change. It still waits for a
   removed validator, which stalled one run, unless the scenario kills that validator for good.

## Model review of replaced tests

| Test | Verdict |
|---|---|
| `ledger.FuzzHandleMessage` | As strict. The old demand lay outside the fault limit. The commit must be executed on every node, the wiped one included |
| Simulator: sync by blob content | Right, but a blob with only the subject would pass. **Tightened:** the same blob must hold the true shard |
| Simulator: late observation of commits | Stricter. Commits are noticed sooner, and the limits are unchanged |
| Simulator: all-zero padding rows | As strict. Such a row is the true shard of any sum, and fewer than k rows cannot make a certificate |
| `late` in the runner's test | Weaker: a refused check-in also matched. **Tightened** to the reasons that an upload can get. "Round has ended" remains common to both |

A second model, which wrote none of the following, planted a bug for each verdict that names one.

| Test | Verdict |
|---|---|
| `workstation.TestLateNeedsMoreValidatorsThanCanLie` | As strict for unproven refusals: a threshold of f or f+2 fails it. But it withholds the result, and no test forged the proof that now ends a submission. **Added** `TestForgedResultDoesNotProveARefusal`, with f signatures; with a quorum of them it fails |
| `gateway.TestReplacedUploadFreesItsBufferWhileItIsRead` | Stricter: the first version watched another buffer. It has a control case, and fails without the release |
| Setup of `node.FuzzHandleRequest` | Weaker: it no longer waited for the faulty workstation's check-in, and off the roster its uploads test nothing. **Tightened:** it must be the round's one dropout, which fails without the check-in |
| `agent.TestSoakKeepsResourcesFlat` | Weaker: a leaked iterator pins memtables, which the new measure leaves out, and the fixture ignored errors at shutdown. **Tightened:** each validator must close cleanly, which fails with a leaked iterator, and the estimate must be positive |
| The NaN file of `agent.TestFaultyCommandCostsOneRound` | Stricter: the file now holds NaN, and the reason must name the tensor, index and value |
| Python's `test_refusal_reaches_the_trainer` | As strict. The other trainers only let the roster seal; the status, the reason and the demo's failure are required |

## On separate machines

**Seven machines, 150 workstations, 12 rounds.** One power cut of one machine and three of all seven (the last as the
run ended), a 3/4 and a 2/5 partition, and one machine destroyed and replaced by an empty one. All rounds were published
and every receipt was in the log. Three workstations of the destroyed machine's hospital got no receipt: their updates
were ready less than one silence timeout before the deadline. The faults were not in the scenario file, so the scenario
checker first refused the report, and then, told of the faults, stopped at these three against a limit of 0 that we had set.

**Random scenarios.** 60 from seeds 70000 to 70059 with up to 31 hospitals, one on each machine. 42 passed, and 18 failed
in the runner:

| Count | Cause | Fix |
|---|---|---|
| 14 | A validator's port was taken: these machines start their ephemeral range at 16384 | Ports below 16384 |
| 3 | Workstations behind a partition that never ends waited forever for an outcome | Their calls end 30 s after the last round |
| 1 | A validator that skipped a round through a snapshot reported it as never served | A skipped round has no statistics |

After the fixes those 18 and 54 new ones (seeds 81018 to 81035 and 82000 to 82035) passed the scenario checker and
`promisecheck`.

**The split of finding 3, repeated** three times with all 60 validators on one quiet 8-core machine: the first commit came
0.82, 0.05 and 0.56 s after the 10 s split, and 0.09, 4.90 and 0.61 s after the 70 s one. That is within 5 s, once
barely. We did not find out what the 4.9 s went to. `leaders-and-restarts` had a longest gap of 1.21 s there.

**The first full check, 60 validators on 60 machines and 2,400 workstations** (200,000 parameters, skewed hospitals, 40 ms,
8 rounds, all workstation faults but `offline`). Ten validators lied in six ways. The power of 45 machines was cut at once,
twice, and that of one more later. There was a 30/30 partition of 12 s, one validator was killed for good, and its
hospital was removed by a vote. The censor never led, so it had no opportunity.

| Commit | Rounds published | Credits | Without a receipt | `promisecheck` |
|---|---|---|---|---|
| 4989f3a | 8, the last under the new validators | 18,016 | 0 | All kept |
| 3e1a723 | 8; the change came with the last result | 18,045 | 0 | All kept |

The checker skips commit gaps and stalls when the validators change, and a record cannot show privacy.

## Model review of the changes from 295dfb5 to be2b495

A third model, which wrote none of them, read every change to the code and found nothing that loses, doubles or forges a
record, forks, alters a sum or exposes an update.

| Change | What was checked |
|---|---|
| Commitments on edwards25519 | Check-in, recovery and masking all multiply by the cofactor before they compare or derive a seed, and check-in and masking refuse the same identity keys. A hint must have the encoded sign and lie on the curve; otherwise the point is decompressed |
| curve25519-voi | Its verification and cache were read. Against ed25519consensus: 29,832 signatures (15,861 valid) with torsion, non-canonical points, S out of range and flipped bits, cold and cached, and 720 batches of 1 to 1,024. No verdict differed with AVX2, without it, in pure Go or with 32-bit limbs. The repository tested batches only up to 6, so `identity.TestLargeBatchHasTheSameVerdict` was **added** |
| Vector kernels | Read; the tests compare each with the portable one |
| Stripes | A canceled expansion is neither used nor announced. The pause happens once and is bounded |
| Overdue batches | Members may now countersign elsewhere after `grace_period`, so the credit promise needs each batch to be that fast, not only the last. The guarantee was **corrected** |

No changed test is weaker. Eight planted bugs each fail a test: a hint with the wrong sign, one off the curve, an identity
key at check-in and at masking, one of small order, other signature rules, a canceled stripe that is used, and a batch
that is not exclusive. A ninth does not: without the timer that ends the stripes' pause, the test rounds still publish.
The bytes of a commitment changed their meaning while `wire.Version` stayed 1, so builds from before and after must not mix.

## The check of be2b495: safety kept, credit not shown

60 validators on 60 machines of **one core**, and 2,400 workstations in skewed hospitals; 40,000 parameters, 40 ms,
5 rounds, deadlines of 18 s, all workstation faults but `offline`. 18 hospitals shared their core with their workstations,
and the other 42 had theirs on 6 more machines. Ten validators lied in five ways, and both censors and an equivocator led. One
was silent, one wiped, one rolled back, one paused, and one killed for good and then removed by a vote. The power of the
42 was cut at once in the uploads of round 2, the recovery of round 3 and the check-in of round 5, which ran under the new
validators. Round 3 had a 30/30 partition of 11 s.

| Promise | Result |
|---|---|
| One log | The 48 exported logs agree, and so do round and phase at all 952 heights in the 60 validators' debug logs |
| Exact sums, one credit, nothing withheld or forged counted | Kept: 5 rounds published, with 10,448 credits |
| Receipts survive | Kept for all 10,244 that were recorded. The 204 credits of hospital 17 have no client record |
| Stall without a quorum | No block and no receipt during the partition. First commit 3.5 s after healing had ended, and 2.0 to 2.8 s after each restart |
| Close bound; change of validators | Kept. The longest close with a quorum was 12.1 s |
| **Credit of a healthy hospital** | **`promisecheck` reports it broken for 5 of 4,226, and it was not checked for hospital 17** |

- **Hospital 17 lost almost all credit from round 2:** 187, 0, 7, 0 and 10 of 197. Its workstations and validator shared
  one core. After the first power cut, countersignatures missed their 3 s and workstations failed over. A selection whose
  probes take over 150 ms probes up to 21 validators, and on a saturated core they all do: that machine made 47,000
  connections for 2,480 failed attempts, and calls of round 2 were still open three minutes later. It never recovered, and
  had not written its record when the run was stopped. For the merge, a placeholder with no receipts and no export
  marked that validator as faulty. Its credits are in the sums that were checked.
- **The five** were refused as late in the check-in of round 4, which opened 4 s after a restart. They were on the slowest
  client machine, with 201 workstations on a core that was 99% busy in round 5. They had left their own validator during its
  outage, and their first logged refusals came from other gateways 4 s after the roster. The promise covers check-ins before the
  deadline, and the record has no time of sending, so it can neither confirm nor excuse them.
- 110 more recorded turns had no receipt: 82 behind the two `corrupt_data` gateways, and 28 on that client machine while
  their validators counted as faulty.

The reviewing model blamed the test: 200 workstations to a core, with deadlines sized from a rehearsal on 32 shared cores. A real
workstation has its own machine, where 21 probes cost little. That was an inference, and there was no
second run. The probes' amplification of an overload was left open. **It was a regression:** afc7315 removes the probes
that started after 1.5 s of silence, and the same layout then kept every promise (next section).

The same scenario and commit on one 32-core machine, with SIGKILL for the power cuts, SIGSTOP of 27 validators for the
partition and a submit timeout of 11 s, kept every promise: 11,296 credits, and a receipt for every correct, enrolled
workstation. The scenario checker, told of the outages, accepts that run and stops at the same late check-in in the other.
An earlier rehearsal of it on 7c20e2f left 25 workstations of paused validators without a receipt, which is not promised.

## The check of afc7315: every promise kept

A fourth model, which wrote none of the code, read the commit. It removes the early probes and their two tests,
`transport.TestSilenceWarningComesWhileTheCallWaits` and `workstation.TestNextGatewayIsProbedBeforeTheSilenceTimeout`.
The workstation's fixture loses only the warning hook. No other assertion, limit or timeout changed, and the silence
timeout is computed as before. The commit adds no test that would fail if the amplification came back.

The check was repeated with an identical scenario file (seed, deadlines, liars), 40 ms, three power cuts of 42 machines,
the 30/30 partition of 11 s and the removal of a hospital. Each layout ran once, and no run was discarded.

| | More cores | The layout that failed |
|---|---|---|
| Cores of the 66 machines | 4 for 200 workstations, 2 for the other hospitals that host theirs, 1 for a lone validator | 1 each |
| `promisecheck` | All 15 kept | All 15 kept |
| Rounds published with exact sums, the last under the new validators | 5 | 5 |
| Credits, each with a recorded receipt | 11,296 | 11,295 |
| Credit of a healthy hospital | 5,276 of 5,276 | 5,237 of 5,237 |
| Other correct, enrolled workstations without a receipt | 0 | 1, behind a `corrupt_data` gateway; not promised |
| Credits of hospital 17 in each round, of 197 with the faulty ones | 187, 184, 180, 193, 193 | The same |
| Equal exported logs; heights at which all debug logs agree on round and phase | 49; all 567 | 49; all 865 |
| Blocks and receipts during the partition | 0 | 0 |
| First commit after healing; after a restart | 1.2 s; 1.8 to 2.2 s | 1.8 s; 2.0 to 2.9 s |
| Longest close without an outage; with one | 2.8 s; 9.5 s | 3.3 s; 10.3 s |
| Longest check-in, with a deadline of 18 s | 5.5 s | **16.6 s** |

The removed hospital's 58 correct workstations were refused in round 5, as they must be. The scenario checker refuses both
reports as they are, because the power cuts are not in the scenario file, and accepts both when told of them.

**Was the layout an error of the test?** No. It is harsher than a deployment, but it exposed a real defect, and more cores
alone might have hidden it. On one core, hospital 17's machine now opened 9,700 connections in the whole run, against
47,000. The machines were about as fast as before: round 1 took 150 core-seconds, against 152.

What these runs do not show:

- **A power cut during check-in.** The third cut came 6 to 8 s after round 5 opened, as before, but check-in had already
  ended, so it hit the uploads. The check-in that lost five credits before, round 4 after a restart, was repeated.
- **Slack on one core.** That check-in ended 1.4 s before its deadline, while 42 hospitals also voted. Its cause was not
  found. A slower machine could miss it, and a selection after a real failure can still probe up to 21 validators.
- **How often the one-core layout passes.** There is one run of each commit, on different machines.
- Privacy, which no record can show. Gaps and stalls above come from the debug logs, since `promisecheck` skips them when
  the validators change.

## The check of protocol 2

A fifth model, which wrote none of the product, repeated the check. The table at the top still applies, with L = 19.6 s in
place of 128 s. These promises are new:

| Promise | Stated in | From a record |
|---|---|---|
| Garbage leaves the model unchanged, and a verdict names its source | Guarantees, investigations | Yes. The source is never cleared, and gets no credit after its verdict |
| No honest hospital is guilty | Guarantees | Yes. `overdue` is allowed once any validator has a fault |
| A standby credits its workstations while the validator is down | Guarantees, standby | Yes, in rounds in which the standby and a quorum have no fault |
| Faulty standbys cause no fork, second credit or wrong sum | Guarantees | Yes, by the general checks |
| A round fails only beyond the fault limit | Guarantees | Yes |
| An upgrade keeps the ledger ID, the entries and the receipts; its round keeps its credits and publishes nothing; late hospitals catch up | Upgrading | Yes. Receipts of protocol 1 must be proofs into the final log |
| Floods cost healthy hospitals no credit | Guarantees | Yes. The bounds on memory and slowdown are the runner's |
| Weight cap, norm limit, noise, at most 4f skipped rounds, no exposed sketch | Guarantees | **No.** Packages `round`, `model`, `privacy` and the simulator |
| Ended epochs, two certified histories, witnesses, refill of damaged data | Trust, guarantees | **No.** Their packages' tests, and `--growth` schedules |

**Layout.** 60 validators on 60 machines of 2 cores, with 100 Mbit/s, a round trip of 40 ms and an MTU of 1,500. 2,400
workstations in hospitals of 8 to 120; 40,000 parameters; deadlines of 12 s and 14 s, and arrivals over 5 s.

- **Fault run,** 6 rounds, with 60 standbys and every workstation fault. 18 faulty hospitals each had one machine: two each
  of `equivocate`, `censor`, `withhold_data`, `corrupt_data`, `bad_shares` and `flood`, and one each of `upload_flood`,
  `handshake_flood`, `wipe_disk`, `rollback_disk`, `silent` and `kill`. Two of their standbys lied, and two of them sent garbage
  in round 1. The other 42 had their workstations and standbys on 6 machines of 8 cores. The power of all 42 was cut in the
  check-in of round 2, the uploads of round 3 and the recovery of round 4; each was stopped by a signal first, so that the cut
  found it in that phase. Round 5 had a 30/30 partition of 15 s, and the vote that removed the killed hospital.
- **Upgrade run,** 5 rounds, founded and started with ca54d32. Each hospital's workstations (15 to 80) shared its machine, in a
  small program on package `workstation` that was built for both versions and is not in the repository. 9 hospitals upgraded
  during the uploads of round 2, and 12 more in round 3, until protocol 1 had no quorum. The power of 42 was then cut, and
  they came back with protocol 2. The last 9 upgraded in round 4.

The times of the outside faults were added to `report.json`, so that `promisecheck` covers their stalls.

### First pass, on 1070b6f

Both runs kept every safety promise: 11,959 credits with 11,818 recorded receipts, and 8,974 with 8,723. All 8 random
scenarios (seeds 100000 to 100007) passed. **20 of 139,491 simulated schedules failed.**

| Failure | Cause | Action |
|---|---|---|
| 7 standby schedules exceeded the event limit, such as seed 1003300473 with 4 validators | **A product bug.** A standby's payload for a later round that had left the pool moved between two queues, and each pass started an empty job. The validator used a core until that round opened. The tests' 24 schedules could not meet a rate of 1 in 3,300 | Fixed; `ledger.TestEvictedPayloadOfALaterRoundLeavesTheValidationQueues` failed before |
| 8 schedules lost a credit in round 1, such as seed 1002400371 with 7 | The simulated genesis was exactly one trust period old. Clock skew then made some validators wait 5 s for a dead peer's epochs, while a quorum ran a check-in of 4 s. Those validators were outside the connected quorum | **Test replaced:** by seed, the genesis is half a period or two periods old. No check changed. A real validator whose state is an hour old can still miss those 5 s |
| 5 standby schedules had no proof of a missing credit, such as seed 1004400457 with 5 | The simulated workstation got the result from its validator, and the refusal from a standby that lagged. The real client asks one gateway for both | **Test replaced:** it does as the real client. The eight mutations that the simulator must detect still fail it |
| The handshake flooder's own validator exited in round 3 | Against 59 victims it used all of its 20,000 descriptors. Its 40 workstations have no record, and a placeholder without receipts stood in for the merge | The flooder now takes three quarters of them |
| **`promisecheck` reported the credit of a healthy hospital broken for 48 of 8,634** in the upgrade run | All were of hospital 6, in the first round of protocol 2. Its validator was 28 blocks behind when that round opened, and was ready 12 s later; the check-in lasted 12 s. Calls over loopback timed out on its machine, where 50 restarted workstations each asked all 60 validators for later epochs. The other 8 early hospitals lost nothing | None. A validator that is catching up is not in the connected quorum, but that overload caused its lag is an inference |
| Hospitals 25 to 31 lost most credits in rounds 2 and 3, and 56 in round 4. Hospital 29 was `overdue` until its late answer | `promisecheck` excuses them because their validators lost power in those rounds, but in rounds 3 and 4 the losses began before the cut. They shared one client machine, on which connections timed out and standbys lagged by 15 s after the first cut. The 35 hospitals of the other five lost 6 credits in all | None. The cause was not found |

### After the fixes, on 359b8ac

**The two runs on 60 machines were not repeated,** because the machines were in use. The flooder's fix is therefore untested at
that size; its failure did not appear with 4 validators. Since 1070b6f the product has gained the fix above, and failure reports
and participation counts for monitoring.

The 20 failing seeds and 6,000 new schedules passed with the fixes. On 359b8ac, on one overloaded machine, so did 2739 more
schedules, far from the million that was planned. Of 30 random scenarios (seeds from 300000, up to 31 hospitals), 18 finished in
the time available, and passed the runner, the scenario checker and `promisecheck`. The others were stopped or not started.

### Second pass, on 457287c

A sixth model, which had written none of the product, repeated both runs once, with the same layout, scenarios and seed.
**The upgrade run kept every promise. The fault run failed in round 3, and left no record to check.**

| New or changed promise | From a record |
|---|---|
| A healthy hospital also needs an honest standby | `promisecheck` is unchanged, and so stricter |
| Check-in waits for a validator that catches up | Yes, by the credit of healthy hospitals |
| No credit is verified while an answer is owed; one silent workstation adds at most 2 skipped rounds | **No.** Package `audit` and the simulator |
| Silence exposes no sketch; noise covers each tensor and metric; a proposer cannot choose a share key | **No.** Packages `privacy`, `model` and `governance` |

**The failure.** Rounds 1 and 2 published 2,188 and 2,098 credits. Round 3 had 2,356 check-ins and a connected quorum, but no
roster for 210 s, against the 12 s + G + 2·L + Q = 86 s of the guarantees. The runner stopped after 161 s. One faulty hospital's
slow answers had extended the investigation of the skipped round 1, which blocks that roster. This is inferred from the logs: the
last answer came after 84 s, and blocks resumed after three times that. [The extension is now limited](investigations-with-answers.md#the-last-f-hospitals),
and the guarantees state the wait. `investigator.TestOneHospitalCannotBlockARosterByAnsweringSlowly` failed before.
`promisecheck` has no bound on the time to a roster; the runner's stall timeout found this.

| Finding of the first pass | Now |
|---|---|
| 48 credits lost after the upgrade | **Gone:** 8,634 of 8,634, among 8,817 credits with 8,754 receipts. The excused losses are of the interrupted round, of programs that were stopped for their upgrade in round 2, and of the 9 hospitals that still ran protocol 1 at the check-in of round 4 |
| Seven hospitals on one client machine lost credit from round 2 on | **Not seen in rounds 1 and 2,** which include the first power cut. The logs have no final refusal of a correct workstation of those 42 hospitals, and all 42 standbys were in round 3 within 3.3 s. Later rounds are untested |
| The handshake flooder ran out of descriptors | **Not seen** in 260 s. Its validator stayed up, but executed no block |

**After the fix,** with the code of e5e3ecb, the fault run was repeated only with 16 hospitals and 704 workstations on 17 machines: an
equivocator, a flooder, a source of garbage, a killed and removed hospital, the three power cuts and the partition. All 6 rounds
were published, with 3,882 credits, and round 3 had its roster after 19 s. No round had more dropouts than workstations with a
scripted fault. The record was lost by a mistake in copying it, so `promisecheck` did not check that run.

### Third pass, on ff063b4

Another model, which had written none of the product, repeated the fault run once on 60 machines, with the same layout, scenario
and seed. **It kept all 24 promises that `promisecheck` tested.** The upgrade run was not repeated. Two later changes, to payload
retries (ce8510b) and the answer timer (2021fa1), are in neither run.

| Round | Outside fault | Credits | Receipts | Check-in + ingest + close, in seconds | Without a quorum; first commit after it |
|---|---|---|---|---|---|
| 1 | None; skipped for garbage | 2,188 | 2,188 | 15.8 + 16.7 + 12.7 | |
| 2 | Power cut in check-in | 2,164 | 2,164 | 25.0 + 9.1 + 7.4 | Too short to measure |
| 3 | Power cut in uploads | 2,095 | 2,095 | 23.4 + 38.8 + 12.1 | 7.4 s; 3.2 s |
| 4 | Power cut in recovery | 2,061 | 2,061 | 23.7 + 7.0 + 13.0 | 3.3 s; 2.6 s |
| 5 | Removal by vote; partition | 2,175 | 2,118 | 19.2 + 98.1 + 16.3 | 14.9 s; 2.9 s |
| 6 | None | 2,071 | 2,071 | 24.3 + 9.5 + 3.4 | |

- **The losses of the first pass are gone.** The correct workstations of the 42 hospitals with only power cuts lack no receipt,
  and none of those hospitals has a verdict. `promisecheck` excuses them, so a separate script checked that.
- **The stall of the second pass is gone:** round 3 had its roster after 23 s.
- All missing receipts are of faulty hospitals: 6 (validator and standby corrupt data), 8 (`guilty`, then suspended), 9 (`overdue`),
  10 and 11 (flooders) and 17 (removed). The 98 s of round 5 end with a receipt of hospital 11, 56 s after the result.
- `promisecheck` tested the close bound in only two rounds, with a longest close of 7.4 s. It tested no stalls or commit gaps after
  round 5, where the quorum changes.

## Summary of the fault runs of protocol 2

One run of each kind: 60 validators on 60 machines of 2 cores, with 100 Mbit/s, a round trip of 40 ms and an
MTU of 1,500; 2,400 workstations; 40,000 parameters; deadlines of 12 s and 14 s. [`promisecheck`](../docs/benchmarks.md#independent-check)
found no lost receipt, second credit, fork or wrong sum.

| Run | Fault | Result |
|---|---|---|
| Faults, with standbys, on ff063b4 | 18 hospitals lie, flood, lose their disk or stop; one is removed by a vote | 6 of 6 rounds published, with 12,754 credits. The longest close took 16.3 s, and the longest gap between commits in recovery, with a quorum, 3.5 s |
| | Two hospitals send garbage | The round was skipped. One was found `guilty` and the other `overdue` |
| | The other 42 machines lose power in check-in, uploads and recovery | Each round published, and each of their correct workstations got a receipt in each round. First commit 3.2 s and 2.6 s after the last two restarts; the first outage was too short to measure |
| | Split 30/30 for 15 s | Nothing finalized. First commit 2.9 s after healing |
| Upgrade to 457287c | From a running ca54d32, in three groups, with a power cut | The interrupted round `failed` and kept its 37 credits. The other 4 were published, all 60 logs agree, and healthy hospitals got 8,634 of 8,634 receipts |

In the fault run, only workstations of six faulty hospitals missed receipts, and a flooding hospital got its last one 56 s after
the result. Neither run includes two later changes, to payload retries (ce8510b) and the answer timer (2021fa1).

## The check of protocol 3

**Method.** A model that wrote none of the product ran real processes on one machine of 32 cores, with a load of 40 to 330 from
other work. Three programs judged each record: the runner, `promisecheck`, and a second checker from outside this repository.
These promises are new since the table above:

| Promise | From a record |
|---|---|
| Faulty members and standbys fork no log, double no credit and alter no sum | Yes |
| f validators cannot deny a member its credit | Yes, as for any healthy hospital |
| A standby earns the credit of a validator or member that is down, also behind a firewall | Yes |
| A member's gateway that has lost its data starts as it is | From its credit in the later rounds |
| Garbage is skipped, only its source is guilty, and that hospital earns no more | Yes |
| A member gets no share and no vote, and spends only its own quota | **No.** Packages `privacy`, `governance` and `node` |
| Weight cap, norm limit, agreed time, ended epochs, witnesses, refill of damaged data | **No.** Their packages' tests |

### Runs

`generate --max-hospitals 13` with seeds 9001 to 9030, on 06110bd: all 30 passed all three checks, with 91 rounds and 22536 receipts.

The twelve scenarios of `scenarios/combined` have 7 to 13 validators and 12 to 40 hospitals. Their first pass, on 06110bd and 12c712e,
broke no promise. Seven passed at once, and these did not:

| Scenario | Failure | Cause |
|---|---|---|
| `standby-crashes`, `standby-liars`, `garbage-standbys` | The runner panicked in its report | It indexed the validators with a member's index. Fixed, and all three then passed |
| `lying-members` | The outside checker missed an equivocation entry | The scenario was wrong: its only equivocator was a member, which has no proposal or vote. Validator 0 now equivocates too, and it passes |
| `all-crash` | The outside checker refused `close_s` = 0 in round 3. The other two passed | The report has no validator's times for that round. All seven are killed as the next one opens, before the runner has read them. It loses a measurement only; fixed later |

### Model review of the light gateway and failover

It found no way to forge or double a credit, and three ways to lose one:

| Fault | Fix | Test that failed first |
|---|---|---|
| One validator padded the proof of an opening, roster or receipt, or an opening's prefix. The gateway verified it and served it to every workstation at each retry. Answers and responses have the same limit of 32 MiB, and the gateway adds fields | Proofs are made canonical, and the prefix is bounded | `TestPaddedAnswersAreNotPassedToWorkstations` |
| One client asked for entries beyond the log. Validators held those queries, the gateway has one outstanding at each, and so it got no roster | A validator refuses that query at once | `TestReadsOfFutureEntriesBlockNoOtherQuery` |
| A gateway that missed events stayed ready until the phase ended, which is too late for a failover | A heartbeat to a light gateway states its hospital's event count | `TestGatewayThatStallsWithinAPhaseIsNotReady` |

**Open, by arithmetic only.** Outgoing queues are bounded for each peer, and not for all members together. A light gateway that reads no
answer holds 4 MiB and one more page of 2 MiB, so 1,000 faulty members could hold 6 GB of a validator's memory.

| Replaced test | Finding |
|---|---|
| `TestGatewayThatMissesEventsIsNotReady` | **Weaker** than the test of a stall within a phase, and hid the third fault. Restored |
| Readiness in the heartbeats to workstations | Had no test on the server. Added |
| Standby batches, from 7 and 6 to 4; the spread of uploads; stragglers on a slow link | As strict: the counts are exact, and the receipts unchanged |
| The trainer that returns after the roster | As strict: it still detects its mutation |
| Leaving a gateway that stalls with heartbeats, from 10 s to 150 s of 200; one that fails, from 9 s to 18 s; the stated receipt time, 20 s more | As exact, but of a **weaker promise**, which [failover.md](failover.md) chose |
| Median batch time, exclusive batches, the queue timeout, the memory for remote uploads | Deleted with their mechanisms. Tests of the spool and of a third remote hospital bound that memory |
| Garbage adversaries | False commitments are as strict, and all 16 mutations of the layers are detected. An invalid proof is now a corrupt byte, so only package `layerproof` tests the true proof of an oversized update |

**Also open.** A light gateway passes on one validator's entries unverified. The workstation rejects false ones, and its retry goes to
another validator, so a liar delays the proof of a missing credit and cannot falsify it. The simulated workstation does not retry,
so a generated schedule with members can fail on this. Asking f+1 validators would take about 28 MB for each workstation.

### After the last fixes

The twelve scenarios ran once each on 725268c, three at a time, and once each on e53a6ec, four at a time. All shared 4 cores, on a machine
with a load of 120 to 310. Both passes gave the same verdicts: the runner and `promisecheck` passed all twelve, and the outside checker eleven.
It again refused `close_s` = 0 in round 3 of `all-crash`. On e53a6ec, all 56 rounds were published, with 4,684 receipts, and the longest close with a quorum took 12.8 s.

## The check of protocol 5

**Method.** A model that wrote none of the product ran 30 cases on 8 to 16 cores of one machine. Other work gave the last pass a load of 190 to 420.
**No run broke a promise.** Several studies, queries and the ordered halt are not part of this check.

- **21 cases with real clients** use a harness from outside this repository, with 4, 7 or 13 validators, members and standbys. The clients are the
  `workstation` library and agent processes. For two minutes it kills, pauses, cuts off, wipes and rolls back servers, and kills agents. Its faults are
  random and have no seed, so each pass draws new ones. A Python script with no product code verifies signatures, proofs and models in all but the
  two cases that change the validators or the policy. Those have only the harness's checks, which use the product's verification of signatures.
- **9 cases with liars** use the scenario runner and `promisecheck`: `relay-liars`, three of `scenarios/combined`, and five new ones with relays,
  packing, `cohort` and `differential`.

In the cases that train, each client adds a vector of signs that its name and the model determine. The script subtracts the weighted mean of the credited
vectors from the model's step, and projects the rest on each workstation's vector. That finds one missing or doubled update also under packing and noise.
The bytes from a member to each validator show whether it used relays. With 100,003 packed parameters it did not, because its direct delivery takes
under 1 s, so cases with 300,007 and 2,000,003 were added.

### The promises

| Promise | From a record |
|---|---|
| A receipt has q signatures, and survives crashes of all servers beside f lost disks | Yes. A kill keeps the page cache, so not the sync before a signature |
| One log, also in a split, beside equivocators and across changes of validators | Yes |
| One credit in a round; a retry gets the same entry, and a replay nothing; only under the own signature | Yes |
| An outcome that the library or an agent reports agrees with the log, also after a restart | Yes |
| The aggregate is the sum of the credited updates, packed or not; withheld or altered bytes do not count | Yes |
| The model moves by the weighted mean, and clients and exports get the certified one | Yes, with `fedavg` and one F32 tensor |
| Garbage is skipped, and only its source is guilty; only equivocators are accused | Yes |
| Too few survivors abort the round, and a release spans enough hospitals | Counts and the unchanged model; shares only in the runner's cases. Not the neighbor graph |
| Under `cohort`, each release has the whole cohort and its first weights | Yes |
| Under `differential`, each release has its noise and is charged, and neither the ledger nor a client exceeds its budget | Yes, with `privacy_unit=workstation` and `round_rho=100`. The variance, not the distribution |
| No workstation takes part under a policy that its hospital has not accepted | Yes, with an honest quorum |
| A punctual workstation is credited: by its validator, its standby, a member's gateway or another hospital, and after a loss of quorum | Yes |
| Faulty relays cost only time; faulty members and standbys fork no log, double no credit and alter no sum | Yes |
| A round ends within the close bound, and does not fail | Against 2·G + 4·L, or G + 4·L in the runner's cases, with small models |
| Statements equal the log | Yes |
| No f hospitals learn an update; members get no share; shares leave for one credited set only | **No.** Packages `privacy` and `node` |
| Clocks, the weight cap, norm limits and repetitions under attack | **No.** Package `round` |
| Corrupt files, a quorum's loss of data, ended epochs, witnesses, unknown keys, floods and quotas | **No.** Their packages' tests. Only torn write-ahead logs were injected |

**The checkers can fail.** The script reported each of seven altered records: a doubled credit, a deleted one, one differing log, a receipt that lacks one
signature, a false refusal, and a packed and a noisy model without one update. `promisecheck` reported one changed byte of an aggregate.

### Runs

| Commit | Server faults; agent kills | Rounds published; aborted | Receipts checked, with repeats | Agents' credits | Cases that passed |
|---|---|---|---|---|---|
| 754a062 | 1,091; 197 | 229; 49 | 10,401 | 806 | 29 of 30 |
| f2d7810 | 1,022; 192 | 227; 50 | 10,659 | 817 | 28 of 30 |
| aeef1cc, after the last fixes | 1,019; 200 | 215; 57 | 10,022 | 786 | **30 of 30** |

The counts are of the 21 cases. The other nine published 35 rounds with 1,702 credits in each pass. Their 52 correct workstations' rounds without a receipt were
all of lying members, or of a hospital whose validator and standby were both faulty. Most aborts are of the setup, before any check-in, or are provoked by dropouts.

On aeef1cc, all 6,706 attempts that the guarantees cover got their credit. A packed step's squared error was at most 0.19%, and the noise had 0.994 to 1.01 of its
variance. The longest close took 20.8 s. That pass happened to draw no change of validators, so one more run drew only those: it passed, with 7 changes and 16 published rounds.

The three failures were errors of the harness. A second model read each replacement and found it as strict.

| Pass | Report | Cause |
|---|---|---|
| First | Punctual workstations without credit | Their own budgets had paid for an aborted round, as documented. The check now excuses a refusal only for a spent budget |
| Second | The same, after 9 uploads of 10 | A client charges on top of the ledger's total, so a missed round saves nothing. The manual lacked that, and now says it |
| Second | Two agents did not exit within 82 s | The harness started them a minute late, because it waited for a phase of a paused round |

**Observations.**

- In the first pass one close took 41.6 s, against a bound of 55 s. It had 70% dropouts, and a gateway failed every few seconds. That fits two bounds H, but was not traced.
- After one aborted round under `differential`, the clients' budgets end a round before the ledger's. In one run the ledger then aborted each round for lack of check-ins, and did not pause.
  The manual states that limit, and `agent.TestRoundsAbortOnceAnAbortedRoundHasSpentTheAgentsBudgets` reproduces it.
- With `--last-round N`, an agent that has a record of a later, paused round waits for that round's result before it exits: by the code, twice for 20 s. It is a [known issue](../docs/known-issues.md).
