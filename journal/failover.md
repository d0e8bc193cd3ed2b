# Failover

A workstation must keep its credit when its gateway is dead, silent or lying. Today it leaves a gateway by [two
rules](#two-rules-instead-of-six-detectors), and the standby is a [light
gateway](light-gateway.md). Those replace the detectors of overdue batches, the first rules of selection and the standby
that followed the ledger, which the earlier parts describe. The rules for refusals still hold.

- [Workstation failover](#workstation-failover)
- [Failover at full size is bound by one link](#failover-at-full-size-is-bound-by-one-link)
- [When a countersigned batch is overdue](#when-a-countersigned-batch-is-overdue)
- [Workstations that reach only their own validator](#workstations-that-reach-only-their-own-validator)
- [The standby gateway](#the-standby-gateway)
- [Failover and takeover on 60 machines](#failover-and-takeover-on-60-machines)
- [Failover as a state machine](#failover-as-a-state-machine)

## Workstation failover

["Failover as a state machine"](#failover-as-a-state-machine) supersedes the rules for selecting a gateway.

### Problem

Up to 19 of 60 validators can be dead, silent or lying, the workstation's own among them. Silence takes 3 s to detect,
so trying validators one by one costs up to 57 s, all inside `ingest_s`. A gateway has only 4 guest batches, so the 40
workstations of a hospital should land on the same one. And a false "late" must not cost a receipt.

### Selecting a gateway

Times are on the simulated clock of `workstation/failover_test.go`: 60 validators, 10 ms for each call, and the first 19
of the hospital's order faulty.

| Option | Result |
|---|---|
| One by one | Not built: 19 × 3 s by arithmetic |
| Probe 20 at once | Not built: the 760 workstations of 19 hospitals would make 15,200 TLS handshakes when most need one |
| First probe to answer | Not used for check-ins and uploads: workstations of one hospital would scatter. Used for reads |
| **Waves of 1, 2, 4, … probes, 150 ms apart; take the first in order once all earlier ones have a verdict** | Receipt after 0.49 s (dead) or 6.5 s (silent), all at one gateway |

The 6.5 s are two silence timeouts: one shows the own validator's failure in the middle of a call, and one that of the
next 18. Probing others before the first timeout ends would overlap them, but would also send probes whenever a healthy
validator is merely loaded. That was built later, from half the timeout on (["Failover at full size is bound by one link"](#failover-at-full-size-is-bound-by-one-link)).

A validator that was silent is still probed, but a selection waits only 150 ms for it; the probe goes on in the
background and restores it for the next phase. My first version also waited 150 ms between waves of such probes, so each
later phase cost 770 ms. Starting the next wave at once when only known-silent probes are pending gave 170 ms.

When n−q+1 validators are all unhealthy there is no quorum. Each search then probes the own validator and one random
other, with a backoff up to 2 s, so that 2,400 workstations do not load validators that are restarting. In one run of a
2-minute outage a workstation sent 68 to 140 probes, and had its receipt 0.03 to 5.3 s after the end.

### When a refusal is final

The first plan accepted "late" with any verified result entry. That is wrong: the entry shows that the round ended, not
that this workstation is uncredited. Now:

- A refusal needs f+1 validators. They are asked with `BeginUpload`, which has no body and, unlike `GetReceipt`, does
  not wait for the close; so a false "late" still leaves time to upload elsewhere.
- A certified abort, or a certified roster without the check-in, needs one validator.
- If the update was ever countersigned, either case is followed by `GetReceipt`, because that batch may still be
  finalized, and credit survives an abort.

#### At scale

Asking f+1 validators in turn made 61,000 refused check-ins in one scenario, and took one workstation 4 s. Now the first
validator that says "late" or "aborted" is asked for the proof: the roster for a check-in, else the round's result. The
result does settle an update that was never countersigned. An honest late workstation then uses 1 connection, not 20.

The proof may still be forming, and a liar could withhold it until it becomes true. So it gets 3 s, once for each
operation, which is what silence costs anyway. A late upload still asks f+1 if the result takes longer.

Without a proof, the attempts double from the second refusal on: 1, 1, 2, 4, 8 and 4 at a time, 20 requests in all. The
test allows 14 sequential calls, against 39 in turn. Asking all at once was not built: one false refusal would then cause
19 uploads. Nor was a random order, which would scatter a hospital over the gateways' guest batches.

Every probe's connection used to stay for 30 s, and 670 failovers exhausted 20,000 descriptors. Now a selection closes
those that it did not choose, a refusal closes its own, and one guest connection stays: the last that served a request.
These counts are from the tests' simulated clock; the large scenario was not repeated for this entry.

Validators refuse a revoked key before they look for its credit. So a refused `GetReceipt` is an unknown outcome.

### Stalled gateways

A gateway that misses its `ReceiptWithin` keeps its attempt, and one more starts elsewhere. Each open attempt doubles
the next wait, so a slow ledger causes a logarithmic number of extra uploads. I first capped a stated time at half the
upload phase. An honest gateway can exceed that, since it keeps its last batch for the deadline. So the own gateway may
state the whole phase, and another a quarter of it (30 s at least). After the commitment a shorter limit applies
(["When a countersigned batch is overdue"](#when-a-countersigned-batch-is-overdue)).

## Failover at full size is bound by one link

### Problem

When a validator falls silent, its 38 workstations send 760 MB over the wide-area link to another gateway: 6.1 s at
1 Gbit/s. With 19 silent validators on 60 machines the first run took 26 s to ingest, and one workstation missed a 25 s
deadline.

### Causes and options

One run each, 60 machines of 8 cores, 1 Gbit/s, 40 ms, 25 s deadline.

| Change | First receipts after failover | `ingest_s` | Uncredited |
|---|---|---|---|
| None | not recorded | 26.0 | 1 |
| None (second run, with early shard sums) | 13 s | 22.9 | 1 |
| The three below together | 12.1 s | 18.5 | 0 |

1. **Two hospitals chose one gateway** and shared its link. A gateway now refuses a second guest hospital while one
   uploads. A validator's peak memory fell from 2.2 to 1.3 GB.
2. **38 flows starved each other.** Most finished by 13 s, a few took until 23 s, and one had not finished at 25 s without
   ever being silent. A gateway now lets 8 guests upload at a time. No flow was left behind afterwards.
3. **A second silence timeout.** To agree on a gateway, workstations waited the full 3 s for each silent validator ahead
   of it in their order. They now wait 0.6 s, or three times as long as the healthy one took. With 0.4 s a test with one
   slow gateway split the hospital, so the value went up.

We did not measure the three apart.

### The floor

Plain TCP, 8 flows and 760 MB between 30 pairs of the same machines at once, took 6.4 to 13.9 s (median 7.0). Their links
are tunnels and do not all reach 1 Gbit/s. Add 0.5 s until the fault, 3 s to detect silence, 1 s to the receipt, 0.8 s of
check-in and 2 s of close, and the floor is 13.7 s on true 1 Gbit/s links and about 21 s on the worst of these.

A guest that had waited 6 s (or 1/16 of the phase) for its turn was sent to the next gateway. That is meant for a large
hospital whose first choice has a 100 Mbit/s link: 240 updates would take 6 minutes there. The rule has changed since; see below.

### Emulation

The later changes were measured on one machine, not on 60. 13 hospitals of 40 workstations each run `fedledger-bench hospital`
under their own user and loopback address, in a private network namespace. HTB limits each hospital's traffic to the others, in
both directions. Model and rate are 1/20 of full size (1 MB, 50 Mbit/s), so transfers take as long as at full size; the builds
have their link constants scaled alike. The kernel has no netem, so **there is no round-trip delay**, and nothing about 8 flows
on a 40 ms link could be measured. Each run has 4 cores, and the builds of one table ran side by side, three times. Other jobs
shared the machine. Every run in these tables passed the output checker.

4 of 13 fall silent, with a 100 s deadline. `ingest_s`:

| Build | Equal links (floor 10.3 s) | Two of the 4 at half rate (floor 16.4 s) |
|---|---|---|
| Before | 12.0, 11.9, 11.0 | 21.9, 23.5, 22.9 |
| Guest pause and queue timeout | 11.1, 12.1, 12.1 (with two changes that do not apply here) | 17.1, 18.0, 17.1 |
| Probes ahead, Latin square | 10.6, 11.2, 11.4 | 17.2, 17.1, 17.1 |
| Final code, 40 s deadline, in a separate set under more outside load | 12.3, 11.8 | 17.5, 17.0 |

On equal links the gain is within the noise. Six more runs of nearly the final code shared their cores with other runs, at load
averages up to 128: 11.5 to 12.7 s on equal links, and 18.4 to 24.1 s at half rate.

### A split hospital waited for itself

On any link a little under 1 Gbit/s, the queue timeout sent a hospital's last workstations to a second gateway. The logs of the
runs on 60 machines show 32 and 54 such refusals. Each gateway then counted the other's guests as missing, and paused for its
maximum, 1/16 of the phase. That is 5 s in the table above. It can explain about 5 s of the 15 s between the runs on 60
machines with deadlines of 35 and 120 s; the slow machine in the second may be the rest.

| Change, in a scripted split with a 10-minute phase | Last commitment: requests at once | 100 ms apart |
|---|---|---|
| None | 19.0 s | 19.0 s |
| The pause counts from the requests, not from the ends of the uploads | 1.8 s | 18.8 s |
| With 4 guests or more, the missing fraction multiplies it by 17 at most | 0.9 s | 4.1 s |

A short fixed pause for guests was not built: stragglers over minutes would each take a batch, and there are 4 for each gateway.

The queue timeout first became 6 s, then three times the earlier waits, since the slow link may be the hospital's own. That
would make a large hospital leave a fast gateway and then wait 18 or 72 s at a slow one. So a gateway now keeps its queue while the
uploads run above 300 Mbit/s, and the factor is 2. With one silent hospital of 120 workstations and 3 gateways at a tenth of the
rate, `ingest_s` was 61, 57 and 32 s before, and is 25, 28 and 64 s. Those runs were under heavy outside load, and each drew other
gateways, so they show only that the rule works.

### Resends

A validator that reported its shard missing got it again every second, so 19 faulty ones could take 19 MB/s from each honest
gateway. A gateway with a forged batch did it to itself: 2.7 GB in one round on 60 machines.

- **Failed: exponential backoff.** A blocked delivery then no longer recovered within the 1.5 s that its test allows.
- **Two validators a second, in turn, and more once they acknowledge.** The largest egress fell from 88-104 MB to 25-39 MB, and
  `ingest_s` from 18.3-18.6 to 15.5-16.7 s. That time is gained only because the benchmark's liars run this code. A real one can fill its link.

A gateway also went on announcing a batch whose members were all credited elsewhere, so the close waited 10 s for it.
With liars that never release their members, `close_s` fell from 11.3-11.5 to 1.2-1.4 s. That too protects only against honest code.

### Probes ahead and collisions

Commit 8364c02 started the probes after 1.5 s of silence. On the simulated clock, with 10 ms calls and 1, 2 or 4 silent validators at the head of
the order, the receipt comes after 3.2 s, against 3.2, 3.65 and 3.8 s. Starting the upload that early would save 1.5 s more. It is
not built, because one descheduled validator would then cost 760 MB.

**Removed again: the early probes cost credit under overload.** The promise check saw a saturated machine make 47,000
connections. A busy gateway's heartbeats come late, each of its workstations then opens up to 7 connections, and those delay
the heartbeats further. One round of `full-count` confined to 10 cores, two or three builds side by side:

| Build | Connections | Core-seconds | `round_s` | Result |
|---|---|---|---|---|
| Before the failover changes | 14,506 | 282 | 31.9 | Passed |
| With early probes | 35,821; 41,024 | 364; 316 | 40.0; 33.2 | **Both failed**: punctual workstations had no receipt |
| Without them | 21,216; 20,176 | 234; 265 | 24.4; 28.2 | Both passed |

On 16 cores the first two builds passed. On 6 both failed, where check-in alone needs more than its 15 s deadline.

The hospitals' orders are now a Latin square. In 4,000 random draws of 19 failures of 60, the collisions at a gateway fall from 5.9
to 3.1, and the longest chain of them from 2.5 to 1.9. To avoid all, workstations would have to agree on who has failed. A plain
rotation was not built: it makes a collision certain wherever two failed hospitals are adjacent.

### On 13 machines

afc7315 on 13 machines of 8 cores, 1 Gbit/s and 40 ms, with 40 workstations each, 5,000,000 parameters, a 24 s deadline and
4 faulty validators. Every run passed the output checker with nobody uncredited. The older code did not run in this setting.

| Fault | `round_s` | `ingest_s` | Last receipt of each failed hospital, s |
|---|---|---|---|
| Silent | 20.8, 21.4, 18.9 | 19.4, 19.6, 17.6 | 19, 12, 17, 12; 14, 12, 20, 15; 15, 18, 13, 13 |
| Lying | 17.4, 17.8, 15.4 | 15.9, 16.3, 13.9 | |

A hospital that is done at 12 s is about 1 s from the floor. In the run whose logs we read, the slow ones made no further attempt after
the failover, so their time went to the transfer, at under half the link's rate. We did not measure plain TCP on those pairs, and cannot say
whether the tunnels or the limit of 8 flows set that rate. Spreading a hospital over two gateways would help in either case.

### The slow first check-in

On 60 machines, round 1's check-in sometimes took 3.2 to 3.8 s. The cause is still not proven.

| Guess | Evidence |
|---|---|
| A silence timeout | No. The logs of 59 of the 60 machines exist for the 3.8 s run, and have no failed attempt |
| Leader choice | No. That round had 2 view changes, as first rounds of 0.8 s do: the restart rule skips two views |
| One machine started late or ran slowly | Possible. The round counts from the first machine's start and ends with the last one's check-in. Machines had 10 s to fault in 1.8 GB. That takes under 2 s, but in another run one machine was ready 2.9 s after the first. The runner now warns of a missed start |

The emulation did not reproduce it. There check-in followed the outside load, from 1.4 s to 11 s.

## When a countersigned batch is overdue

### Problem

A workstation waited for its receipt as long as the gateway stated: honestly a quarter of the phase plus 6 s, and from a
liar up to the whole phase. After the commitment an honest gateway needs only to disperse 3 times the model and to get a
commit: 0.9 s at 1 Gbit/s and 5.3 s at 100 Mbit/s, by arithmetic. On an overloaded machine it needs any time at all.

**Wrong guess: this wait explains the 26 to 30 s of `full-size-liars` on 60 machines.** The workstations' logs of two of those
runs show no expired wait. The liars run the product's gateway, whose delivery was blocked, so they released their members
5 s after the roster. The other 17 s were uploads over a link on which the liar resent 60 MB every second
(["Failover at full size is bound by one link"](#failover-at-full-size-is-bound-by-one-link)). A real liar need not release anybody, so the figures below also have
*stubborn* liars: a build of the runner without the blocked check, which resends twice and no more.

### Options

| Option | Verdict |
|---|---|
| A fixed time after the countersignature | Too long for fast links or too short for an overloaded machine, where each spurious upload adds to the load |
| The gateway states a second, shorter time | A liar states the maximum |
| Ask whether the gateway's shard failed verification | Catches only a liar that sends bad shards, as the benchmark's do. One that sends nothing is free |
| Ask whether the ledger has been quiet, or few gateways are busy | Never true while updates trickle in, and liars can keep it false |
| **Ask for the median of all gateways' batch times** | Follows overload, since a pending batch counts with its age. f liars cannot move it out of the honest range |

The median alone would make a healthy hospital on 100 Mbit/s fail over whenever the others are fast. My first design let it,
with a guest gateway that starts 2 uploads and doubles. I dropped that before building it, because of an attack: a lying guest
gateway collects countersignatures, and orders a batch of one just before the honest batch, which the ledger then rejects.
That would break the promise of credit behind an honest gateway.

So the two steps of a failover have separate times:

- **The countersignature** at another gateway waits for `grace_period`, the time that the promise gives an honest batch.
  Until then nothing can conflict with that batch, whatever a witness says.
- **The upload** is harmless and takes 6 s for a hospital, so it may start earlier. Members start in the order of the batch,
  one for each 160 ms, so that they would end 2 s before the countersignature. A slow link delivers its batch when few have
  started. A workstation remembers its gateway's last time, and does not start in vain in the next round.

One witness decides, and each question goes to the next validator in the hospital's order, 25% later. With f+1 witnesses
every question would cost 20 handshakes. A false low median causes an early upload, and a false high one a delay of 25%.

### Results

The emulation of ["Failover at full size is bound by one link"](#emulation), with 4 liars of 13 (3 corrupt, 1 withholds) and
a 40 s deadline. `ingest_s` of three runs; each row adds to the one before.

| Build | The benchmark's liars | Stubborn liars |
|---|---|---|
| Before | 20.4, 19.4, 20.9 | 23.9, 24.1, 24.9 |
| Guest pause and queue timeout | 18.3, 18.4, 18.6 | |
| Limited resends | 16.1, 15.5, 16.7 | 24.1, 23.6, 24.7 |
| **Overdue batches** | 12.7, 13.2, 13.8 | |
| Probes ahead, Latin square | 12.1, 13.0, 14.8 | 12.7, 13.2, 14.5 |
| Final code, in a separate set under more outside load | 13.4, 14.1, 13.6 | 13.0 (one run) |

Six more runs of nearly that code shared their cores with other runs, at load averages up to 133. They took 14.6 to 26.7 s. In the
worst, the healthy hospitals needed 16 s too, and only the liars' workstations started a second upload.

Against stubborn liars the old wait grows with the phase and the new one does not. On the simulated clock, a gateway that
states 2 minutes and then stalls or rebuilds its batch without end costs 10.0 s.

Spurious failovers:

| Setting | Second uploads started | Effect |
|---|---|---|
| Emulation, all healthy, 2 hospitals at a tenth of the rate | 6, 2 and 9 of about 76 | No extra batch; 123, 122, 122 MB on the links against 122. `ingest_s` 6.8, 7.1, 9.4 against 7.0, 6.9, 7.0. In the third run another job's load also slowed check-in and close by 40% |
| `full-size`, one round, 60 validators on 32 cores (one run) | 0 | `ingest_s` 14.1 |
| `crashes`, two runs | 646 and 165 | No extra batch. All came just after a 10 s partition healed |
| `byzantine`, two runs | 0 | |

**Wrong guess: the median caused those in `crashes`.** I made a peer count only 5 s after its return, and 165 remained. In
both runs they began 12 s after the roster, which is the stated time, so the old rule explains them. The change stays, with no
measured gain: without it, a partition that begins after most batches are finalized makes all the others overdue when it heals.

### What a liar can still do

- **Withhold the commitment.** An honest gateway holds updates for stragglers, up to the deadline if its budget is low, and a
  workstation cannot see whether its hospital has any. Failing over regardless would send each straggler of a slow hospital
  over the wide-area link in its own batch. A guest gateway could count the hospital's waiting workstations and start their
  uploads once nearly all wait. A liar defeats that by crediting a part, and a lying guest gateway by waiting, so it is not built.
- **Announce work until `grace_period` ends,** which adds 10 s to `close_s`. A slow honest gateway looks the same.
- **Fill its own hospital's link.**

## Workstations that reach only their own validator

### Problem

A trial as a new user put an agent behind a hospital firewall and restarted it between check-in and upload. It never
earned again. Once the agent's tests ran behind such a firewall, ten cases ended in their 2-minute timeout, for four
causes:

1. "You were not credited" needed f+1 validators.
2. A validator that had refused was never asked again within that call. So an agent that started before its enrollment
   waited for ever too.
3. The agent started a round only after the previous record was complete.
4. Only other validators told a workstation of a new key or address, and failed probes were not logged.

The simulator missed it because its workstations accept one validator's refusal and never ask about a round that they
have left. In the benchmark every workstation reached every validator, and the promise check ignored unknown outcomes.

### A final "not credited" from one validator

| Option | Cost | Verdict |
|---|---|---|
| Believe the own validator | None | A faulty one could make the workstation's record contradict the log |
| Leave the record `unknown` | None | The update history then refuses a repeat that no round has summed |
| A digest of the credited set in `round_result` | About 300 bytes | Changes the log, and version 1 rounds lack it |
| Read the round's entries | About 1 MB at 2,400 workstations, on the local network, after a failure only | Chosen |

The last one needs no new operation. The left siblings of an inclusion proof are the log's frontier before that entry,
so the proofs of `round_open` and `round_result` authenticate everything between them. A workstation that is not in the
genesis file knows its name only from a validator, so it looks for its signature, among its own hospital's entries.

The proof exists only once the round has ended. The first request for it keeps its limit of 3 s, so that a false refusal
costs no more than before. If no other validator is usable, the own one is asked again without a limit.

### Changes of the own validator

| Option | Verdict |
|---|---|
| Require `bootstrap_peer` after each change | An edit on every workstation |
| Accept any key at the own address | Whoever takes the address gets masked updates and countersignatures |
| Ask that server for the opening only, and use it once the certified list names its key | Chosen |

A replaced validator adds the epoch proofs to its refusal, which names its successor at another address. An address that
changed while the agent was stopped cannot be discovered, so the log names `validator_address`. That record was first an
error, and the scripts' check of the logs showed that an ordinary restart of all validators causes it. It is a warning.

### Figures

- On the simulated clock, a submission resumed at most 5.7 s after the own validator returned (360 runs), because a search
  waits for probes that the firewall drops.
- 800 generated schedules at 4 and 7 validators proved 512 missing credits, and none failed.
- In `scenarios/firewalled.json`, all 96 submissions without a receipt were settled in agreement with the log.

## The standby gateway

When a validator failed, its hospital sent 760 MB of uploads over the wide-area link, and behind a firewall it earned nothing.
No check failed, because credit behind a faulty validator was not promised.

### How it follows the ledger

| Option | Verdict |
|---|---|
| A proxy that forwards each query to a remote validator | Not built. It needs a second implementation of every operation, and cannot verify the progress that sealing depends on |
| Validators push proposals and payloads to all standbys | Not built. It doubles the payload bytes on every link, and a faulty leader can leave standbys out |
| Package `node` with fewer roles. Heartbeats announce each block, and the existing fetcher gets it | Chosen. It costs up to two round trips a step, and no wide-area payload bytes while the own validator runs |

### A key that changes within an epoch

The ledger verified payloads with the keys of the epoch. An epoch for each enrollment would let one hospital outdate all
receipts. So a standby's payload is verified with the key of the payload's round. One of a later round waits unverified. One of
an ended round gets a vote without a signature check, because it has no effect. A hospital without a standby has the zero key,
for which ZIP-215 accepts the zero signature, so that case is refused explicitly.

### When a workstation switches

The silence timeout of 3 s does not fit a target of 3 s above a healthy round. A shorter timeout would end attempts under load.
So a missed heartbeat only starts a second attempt, inside the hospital and after a successful probe. It never shortens the way
to another hospital.

"Prefer the gateway that last worked" has two faults. A validator that disperses a wrong batch still sends the receipt of the
standby's batch, usually first; the workstation now compares the receipt's signature. And workstations never returned, so the
validator's norm level would expire; they now start with it in every 8th round.

### Measurements

13 machines of 4 cores, 20 workstations each, 5,000,000 parameters, 1 Gbit/s, 40 ms, MTU 60,000, before bulk data was paced.
Four validators fail 0.5 s after the first roster. One run each, with nobody uncredited.

| Fault | `round_s`, rounds 1 and 2 | `ingest_s` | `model_download_s` | `standby_model_s` |
|---|---|---|---|---|
| Silent, no standby | 12.7, 10.0 | 11.2, 7.7 | 13.7 | |
| Silent | 4.3, 4.0 | 2.8, 2.2 | 0.8 | 1.6, 0.8 |
| Liars | 6.6, 3.6 | 5.1, 1.9 | 0.6 | 5.2, 4.9 |
| Silent, 6 to 120 workstations, four sites at 100 Mbit/s and 150 ms | 18.1, 16.4 | 11.2, 10.7 | 2.5 | 8.5, 2.2 |

Another run with liars had `ingest_s` 4.2, and `round_s` 15.7 because its check-in took 10 s, apparently as its machines
started 10 s apart. In these runs a batch was repeated after twice the median, which also doubles the delay of a view change.
The factor is now 1.5; its gain is not measured. A validator that withholds the model costs its standby one fetch timeout, 4.2 s,
in each round. A slow site can disperse its first batch twice, since it has no previous batch to compare with.

### What the simulator found

- Two panics where a gateway's index selected a committee key: in repair, and in the budget for verifying answers.
- A standby that heard the validators but could not send kept its workstations, and cost 6 of 12 receipts. It now refuses them
  after 5 s without an announced block.

## Failover and takeover on 60 machines

### Problem

In [the first runs on 60 machines](sixty-machine-runs.md), `full-size-silent` took 42 s and lost 7 credits, and the
standby scenarios took 12 to 17 s against a target of 7. The simulator has no page faults and few standbys, and neither it
nor the promise check bounds the time of a takeover.

We repeated the runs with a temporary build that logged each state change of a gateway, each fetch and each attempt. Unless
stated, figures are from single runs on 60 virtual machines of 8 cores, at 1 Gbit/s, 40 ms and MTU 60,000, with shortened
deadlines. Each column is another set of machines. The later two had the runner's checks, but not the separate output checker.

| `round_s` (`ingest_s`), rounds 1 and 2 | Before | With changes 1 and 2 | With 1 to 6, and a faster close |
|---|---|---|---|
| `standby-silent` | 14.3 (9.8), 13.6 (8.6) | 8.1 (4.7), 7.1 (3.2) | 6.6 (3.4), 6.5 (2.7) |
| `standby-liars` | 12.4 (6.8), 16.7 (9.7) | 9.8 (6.3), 10.0 (5.4) | 9.3 (4.9), 8.1 (3.8) |
| `full-size-silent` | 42.1 (36.8), 7 uncredited | 22.0 (17.3), all credited | Not run |

### The 42 s were one machine

All 7 uncredited workstations, and every queue timeout, belonged to hospital 6. It completed 31 uploads in about 31 s, or
160 Mbit/s, and was slow at each gateway that queued it. The same machine was the only one to report a slow gateway in both
standby runs, so it probably explains part of their first column too. Its link was not measured. Changes 1 and 2 do nothing without standbys.

On the next machines, 18 of the 19 hospitals had their last receipt within 13.4 s. One ran at about 470 Mbit/s and needed 17.3 s.

### Changes

The gains are read from the traces of the step concerned, since the changes were not timed in runs of their own.

| | Fault | Change | Gain |
|---|---|---|---|
| 1 | A fetcher keeps its source until that fails, and at the start the only connected one was the same for all standbys | A standby selects a remote source only with a quorum. It gives its own validator 1.3 s, with a retry | Largest egress from 985 and 486 MB to 241 and 266. `standby_model_s` from 3.1 and 2.4 to 0.9 and 0.5 |
| 2 | Standbys counted as hospitals in the work budgets, and the own standby had a remote peer's rate | Count hospitals; a quarter of a core inside the hospital | Not measured. No request waited for a budget afterwards |
| 3 | A standby reserved no memory for updates | The validator's reserve | In `standby-liars`, sealing to commitment from 0.3 s to under 0.1 s. Probably most of the 1.2 s in round 1 of `standby-silent` |
| 4 | Peers were in the order of first contact, so 27 of 57 payload requests went to one validator, and some timed out | A permutation for each node | Not isolated. Round 2 of `standby-silent` gained 0.5 s from this and 3 |
| 5 | In a first round, the median was the age of pending batches at the last heartbeat. Every healthy hospital that we read uploaded again, and a jump of the median split those with a stalled batch | A pending batch only raises a measured time. The threshold is one median, not 1.5, polled at an eighth of the batch's age | Split hospitals from 3 of 4 to none, each of which had cost 1.0 to 1.6 s |
| 6 | Dropouts of round 1 still preferred the lying validator in round 2 | A workstation that missed a round joins the spare's open batch | Last receipts of those hospitals from 4.2-5.4 s to 2.3-3.2 s |
| 7 | With slow sites, 7 of a hospital's 43 workstations moved to the standby 1.1 s into their upload, which only a late heartbeat explains. The other 36 had their receipts 7 to 9 s after them | The second attempt is withdrawn, once, if the heartbeats resume | Not timed. With a validator paused for 1.5 and 1.8 s, its standby dispersed nothing |

Change 6 lets a faulty standby attract a workstation that missed a round. One that was credited in the previous round does not ask.

### Guesses that lost, and what was not built

- **A backoff, token bucket or spool slot behind the last 1%.** No log shows one.
- **Work budgets as the cause of the tail.** No validator of the first runs logged an exceeded budget.
- **Letting the spare's claim set the preference,** with no second attempt. A faulty gateway would capture its hospital in every round.
- **Two gateways for each guest hospital.** 19 hospitals would need 38 of 41, and a slow uplink gains nothing.
- **No shards for validators that are not heard.** That would spare a slow site's downlink, but only while its silent validator still reads.
- **The first emulation of slow sites** gave an `ingest_s` of 13 s. The emulator sent uploads to the own standby over the slow link, which is fixed.

### What remains

`standby-liars` misses 7 s. A wrong batch is evident only once most others are finalized, 2.2 s after the roster. The upload takes
0.6 s, and the standby's dispersal 1.1 to 1.5 s against the usual 0.6, beside the liar's own traffic. The close takes 2.7 to 3.3 s.

| Scenario | 60 machines, before change 7 and the [spool's limits](update-spool.md#hundreds-of-writers) | 13 machines, afterwards; output checker passed |
|---|---|---|
| `standby-skewed-silent` | About 24 and 28 s by the logs; our time limit ended the merge. Pacing then still throttled a congested peer for many seconds | 15.7 and 15.8 s, with one hospital of 240 and four slow sites |
| `ten-times` | 45.2 s (3.2 + 27.0 + 15.0). Two slow machines lost 33 credits at a 24 s deadline | 16.0 s (0.9 + 13.4 + 1.7) |

`ten-times` will miss 25 s on these machines. Its unmasking alone took 5.7 s on the median one and about 10 s on the slowest.

## Failover as a state machine

This supersedes the selection rules of ["Workstation failover"](#workstation-failover). Its rules for refusals and
those of ["When a countersigned batch is overdue"](#when-a-countersigned-batch-is-overdue) still hold.

### Problem

- The client's failover was spread over goroutines, timers and two mutexes, with 23 tuning constants. The simulator
  could not run it and had its own 25 lines, which accepted the first refusal of any validator. So no seeded test joined
  the client's rules with the gateway's.
- The promise check once saw a saturated machine open 47,000 connections, and the fix had no test. With one, the
  amplification turned out to be still there: each failed attempt repeated the search, for 169 dials in a minute of overload.
  The simulator had no probes, and the promise check records no dials.
- Behind a firewall that drops packets, a submission resumed up to 5.7 s after the own validator returned, because
  a search waited for all its probes before it retried any. No promise bounds that time, so neither check saw it.

### Design

`internal/client/failover` takes events and times, and returns the probes and attempts to start. `workstation` and the
simulator only perform them.

| Mechanism | Rule |
|---|---|
| Hedged probe | A probe that fails or takes 150 ms is followed by two more, along the shared order. The first ready gateway is used once each earlier one has failed or has had 450 ms longer. A gateway is probed once in a search, and stays ready until it is used |
| Circuit breaker | It opens at a timeout and closes at any other verdict. While it is open the gateway is probed first, and delays a selection by 150 ms at most |
| Backoff | 150 ms, doubling to 2 s, less up to half as jitter. Each local gateway has its own, and all remote ones share one once n−q+1 have failed |

A topology has a list of *local* gateways, which precede all others; the one that served last comes first. Today they
are the bootstrap peer and the own validator, and a standby gateway is one more element. Only a validator's refusal counts
toward f+1, and a batch is exclusive only against other hospitals.

### Constants: 23 before, 11 after

| Before | After |
|---|---|
| `probeInterval`, `probeGracePeriod`, `minBackoff` | `hedgeDelay` |
| `minStrictWait`, `strictWaitFactor` | `orderTimeout`, added to the ready gateway's probe time. Reads use the same selection as uploads |
| `maxBackoff`, `ownRetryDelay`, `maxOwnDoublings`, `retryDelayStep` | `maxBackoff` |
| `minStallTimeout`, `probeTimeoutFactor` | `MinStallTimeout`. Nothing waits for a probe past the silence timeout, so its own timeout can be long |
| `minBatchTimeout`, `overdueFactor`, `fastLinkBytesPerSecond`, `uploadLeadTime`, `dispersalFactor`, `maxCountersignCount` | The same six. They keep the promise of credit on a slow link, and the measured gain against liars |
| `witnessIntervalDivisor`, `maxWitnessCount` | `pollIntervalDivisor`. A silent status source now costs 25% of the elapsed time, as a lying one already did |
| `concurrentRefusalCount` | None: one concurrent attempt for each refusal gives the same 1, 1, 2, 4, 8, 4 |
| `maxStallDoublings` | None: the doubling saturates |
| `guestIdleTimeout` | None: the one remote connection closes when another gateway serves |
| `minReceiptWithin` | None: a gateway that states 0 causes one more upload, as it could by refusing |

Both counts leave out the silence timeout, the margin of 1.5 on an own batch, and the cap on a stated time, which are unchanged.
`internal/testing/mutation/failover_bugs_test.go` removes the rules one at a time, and each removal fails a test on a simulated clock.

### Results

All on the simulated clock of package `workstation`, with 60 validators and 10 ms for each call. The first table adds
150 ms to a dial of another hospital, and has the time from the start of a submission to its receipt, with the dials.

| Faulty at the start of the order | Silent, before | Silent, after | Dead, before | Dead, after |
|---|---|---|---|---|
| 1 | 3.20 s, 7 | 3.20 s, 7 | 0.21 s, 7 | 0.21 s, 8 |
| 2 | 3.65 s, 7 | 3.65 s, 7 | 0.21 s, 7 | 0.21 s, 8 |
| 3 | 3.65 s, 15 | 3.65 s, 15 | 0.36 s, 15 | 0.36 s, 16 |
| 4 | 3.80 s, 15 | 3.80 s, 15 | 0.36 s, 7 | 0.36 s, 16 |
| 8 | 3.95 s, 21 | 3.95 s, 22 | 0.52 s, 21 | 0.51 s, 24 |
| 19 | 4.10 s, 21 | 4.10 s, 22 | 0.67 s, 21 | 0.66 s, 24 |

| | Before | After |
|---|---|---|
| Dials and probes in a minute of slow probes and missed heartbeats (one run) | 169 and 169 | 40 and 28 |
| Longest delay after the own validator returns, behind a firewall (360 runs) | 5.7 s | 1.8 s |
| Probes in a 2-minute outage of dead validators (one run) | 144 | 184 |

The last row is the price of the second: jitter now only shortens a backoff. `full-size-silent` was not repeated on 60 machines.

### What failed, and what was not built

- **Hedging only after a slow probe.** Dead validators were then probed in turn, and 19 cost 0.65 s against 0.49 s. Leaving
  out those with an open circuit breaker cost one more delay with 3 and with 19 silent ones. Now all three kinds count alike.
- **One constant for the hedge and the turn.** At 500 ms, three silent validators would cost 0.35 s more, by arithmetic.
- **Preferring the remote gateway that served last.** A hospital that was split at its check-in would stay split for the
  upload, and its workstations would not return to their own validator, behind which alone credit is promised.
- **Expiring a ready verdict.** That is the amplification again. Without it, a gateway that falls silent after its probe
  costs one silence timeout, and local gateways are retried between such attempts.

### In the simulator

Generated schedules keep their stall timeouts of 1 or 3 s, so that gateways race, but a stalled attempt now stays open and
a refusal needs f+1 validators or the round's result. Workstations that are promised a credit still reach only their own
gateway, since a failover could hide its faults. `Schedule.UsesClientTimeouts` lifts both. 665 schedules without it and 300
with it found no violation. The simulated client opens a connection for each probe and attempt, so connection reuse is tested only in `workstation`.

### Two rules instead of six detectors

On 60 machines, a hospital with 25 Mbit/s among faster ones lost all its credit. Its batch needed 15 s, three times the
median, so its workstations called it overdue and pushed 760 MB through the same link. Every detector that compares a
gateway with the others has that fault, because an honest slow link and a liar look alike to a workstation.

The median batch time, staggered uploads, exclusive batches, the standby's hedge, the return in every 8th round and the
timeout of the guest queue are deleted. What replaces them:

- **The gateway judges itself.** Each heartbeat between validators echoes whether the recipient is heard. Without q such
  echoes, or with a batch that too few accept, the gateway's heartbeats to workstations say so, which counts as silence. That
  covers isolation and a gateway that cannot send. The echo also has the gateway's used slots, of which it believes the
  count that f+1 state, so a restart forgets nothing.
- **One deadline** at three quarters of the remaining phase covers a liar. The price is that a gateway that lies in its
  heartbeats delays its own hospital that long, instead of about 10 s.
- **Three gateways for a hospital without its own.** One slow path or one shared gateway then leaves no link idle. Three is
  the most for which f hospitals fit into two guest chains at each of 2f+1 validators.

The design asked for progress that f+1 validators confirm to the workstation. Workstations may reach only their own
hospital, so they take that from the gateway, and the deadline bounds a false claim.

What failed: returning to an own gateway whenever it passes a probe. Under an overload that delays heartbeats, a minute
took 44 dials against the limit of 41. After two failed attempts, an own gateway is now probed only while no other serves.

Tests whose expectations follow the new rules: a workstation is back at its validator right after a 3 s outage (4 standby
batches instead of 7), uses the standby only in the 4 of 6 rounds in which the validator lies, and a straggler that finds
the link idle gets its own batch. The receipt counts of those tests are unchanged.
