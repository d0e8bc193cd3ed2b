# Investigations that needed answers

In protocol 2, each workstation proved its norm after the round, and silence was penalized. These parts record that
design and its repairs. [Two mask layers](mask-layers.md) replaced all of it, because a workstation may be switched off
after its receipt.

- [How answers reach the ledger](#how-answers-reach-the-ledger)
- [Who answers an investigation, and from what](#who-answers-an-investigation-and-from-what)
- [Model review of the investigation code](#model-review-of-the-investigation-code)
- [The deadline for answers](#the-deadline-for-answers)
- [What silence can hide](#what-silence-can-hide)

## How answers reach the ledger

### Problem

An answer can be verified only against its question, which follows from the ledger's state. But a payload is validated
without state, before it is ordered, and execution must do no cryptography. The options were compared on paper; only the
last was built.

| Option | Why not, or why |
|---|---|
| The payload carries its questions, and execution compares them | A faulty validator fills its 12 MiB quota with valid proofs for invented questions: about 2 core-seconds for each of 19, in every round. An invented refutation could name any model size |
| Order answers unverified, then vote on them in payloads | Faulty relays decide how many votes an honest validator needs, and so can use up its quota |
| f+1 validators verify and sign before the ordering | One more round trip. Only the relay's own quota is used, the same path serves refutations, and the proofs stay off the ledger: 100 KB for 40 answers instead of 351 KB |

A certificate is valid for a whole epoch, so the end of a round costs only a new submission.

### Smaller decisions

- The quota of 256 payloads was already taken by 192 certificates and 64 governance actions. It is now 384.
- A workstation that returns after its investigation has ended needs a certified reason to delete its update. Each opening
  lists the open investigations, so no validator keeps an index of ended ones, and an ordinary round needs no further request.
- A verdict can follow a check-in of the same round. Exclusions therefore apply when the roster is sealed; applying them
  at the next opening would allow a fifth skipped round.
- Rounds over their budget block the roster after next too. With 5 s rounds, 60 of them would precede the first verdict.
- The snapshot keeps a commitment only until the other end has answered, and a cleared hospital keeps no items.
- A request limit that follows the enrollment would allow 776 KB on each connection at 24,000 workstations. The limit rises
  only for a workstation in an open case, to the degree bound of its hospital.

### Cost

Sketching the masks by hospital expands all 9,000 of them again, without the sharing by stripes: 6.3 to 8.5 core-seconds of
9.7 to 13.2 in all, against a budget of 30. Sharing that work would save about two thirds of it, and was not built.

### Why the simulator missed the fault

Its workstations drew updates within the limit, and its check accepted a round whose model was not applied.

## Who answers an investigation, and from what

### Problem

A credited workstation that does not answer is kept off rosters. Programs for the first release know nothing of that, and some start
a new process for each round. With one round in 16 sampled, they would all stop earning.

### When the library answers

| Option | Why not, or why |
|---|---|
| A new call that programs must make | Every existing program becomes overdue |
| Inside `WaitForRound` or `CheckIn`, blocking | The computation and a consensus round trip delay every next roster, and a stalled relay costs the check-in |
| A request for the standing that stays open from the receipt on | One more connection for each workstation in every round, for 1 round in 16 |
| **A goroutine, started by a certified opening or result** | An uninvestigated round sends nothing more |

The check-in waits only after a refusal, and then tries once more. Behind a firewall, a refusal would otherwise be settled by waiting
for the roster, which the workstation has then missed.

Old entries stay valid, so a faulty validator can respond to an answer with the same question. The client counts that as the
validator's failure; without that rule it would recompute the answer for ever and never fail over.

### Where the update is

Memory alone fails the programs that restart. So the default is a directory beside the key file, with memory as the fallback if that is
read-only. A directory that the caller names has no fallback: `Mask` fails before any secret is used. The synced write of 20 MB costs
0.03 to 0.04 core-seconds, and 52 to 83 ms at load average 200.

The first version wrote the file in place, since a torn file's update is never uploaded. But a torn file cannot be told from a corrupt one, and
would have told the operator to enroll again. The write is now atomic.

### The runner

2,400 stored updates of 20 MB are 48 GB, so simulated workstations regenerate theirs through `Config.RegenerateUpdate`. That callback
wraps the computation, so the runner also limits the answers in progress there: 4 at full size, with 80 MB.

At first, answers started with the next opening and in any order. With 60 validators and 600 workstations on one shared machine, an
investigation then cost about 350 core-seconds, of which the workstations had 40, and stretched the next check-in from 4 s to as much as
18 s. Now they wait for the check-ins if one machine runs everything, and go hospital by hospital, so that relays certify them together.
The gain of that has not been measured on an idle machine.

It is not enough on a busy one. `skewed`, with 60 validators, 2,400 workstations and every round investigated, failed twice:

| Cores that the run got in round 2 | Its core-seconds | Its credits | Hospitals overdue for round 1 |
|---|---|---|---|
| 11 | 836 | 1,514 | 60 |
| 18 | 936 | 2,255 | 15 |

Round 1, without answers, took 337 core-seconds in the second run. Round 2 lasts about 42 s, which is 1,340 core-seconds on 32 idle cores.
With 12 hospitals, 350 workstations and the same faults, all hospitals were cleared 5.3 to 5.5 s after each result.

The library refuses an update above its budget, and has no hook for faults. The runner and the demo keep the slice that `MaskEncoded`
lends them and overwrite it before the upload, as a malicious program could.

### What turning investigations on found

With sampling on by default, a generated stall schedule stopped in the recovery of round 1. Two of its four validators restart every 2 to
4 s. After a restart, each waited 1 s before it asked for the lost shard sums, and only then began the same wait for the lost sketch
shards. Both waits now count from the close. The simulator had missed it because its investigated schedules had no repeated restarts;
now some do.

## Model review of the investigation code

### Problem

A model that had not written it read the sketch, the proof, the answer, the ledger's state machine, the relay, the
attester, the workstation's obligation, the hospitals' sketches, the limit and the apply rule. It found no fault in the
cryptography. The rules around it had four, and a test showed each before its fix.

The simulator and the promise check had missed them: simulated workstations all answered truthfully and at once, no
leader censored answers, and the scenario has a single attacker.

### 1. A hospital could switch sampling off

No sample started while an earlier investigation awaited its deadline. A hospital that withheld one answer therefore knew
that the rounds until the deadline were safe, and could fill the whole budget with its own update, for ever and without a
strike. By arithmetic that is 1 round in 17 with 10-minute rounds, and 60 in 76 with 5-second rounds.

Every round can now be sampled. The rule had also bounded the snapshot, so 4 pending investigations now block the next
roster. The price: with short rounds, a program that never answers can collect three strikes within one deadline.

### 2. The bound of 4f skipped rounds was 2f(f+1)

Hospital G hides garbage in its edge to accomplice H, which stays silent and takes the strikes. G repeats that with each
accomplice. Much later they answer and refute. G is suspended once, and all their strikes are gone. At f = 19 that gives
760 skipped rounds instead of 76.

| Option | Bound | Cost |
|---|---|---|
| Strikes of skipped rounds never end | 4f | An honest hospital that is late keeps one, although the source is known |
| The last strike of a round stays, unless the conviction suspends somebody | 5f | |
| It stays unless the convicted hospital had neither a suspension nor a strike (chosen) | 4f | An honest, offline neighbor of a repeat offender needs a quorum's cancellation |

The ledger cannot tell that neighbor from an accomplice, so no rule spares it and keeps the bound.

### 3. A leader could censor answers, and also the deadline

The end of a round voids its payloads and restarts the timeout for censorship. With shorter rounds, a leader made an honest
workstation overdue. It could equally drop the notices, so that its own silence had no verdict.

Roster and dropout notices now wait for the answers and answer notices that were known at their deadline. A certificate
that is voided during the recovery phase gets one grace period. Payloads that outlive rounds would have needed a second
quota and a second pruning rule in the ledger.

### 4. Verification was free

In the test, a relay had all its 40 deliveries in 4 s verified; it now gets at most 3. Its guests' deliveries also replaced
those of its own hospital in the attester's queue.

The transport's budget does not fit: priced for the worst case, 40 honest answers exceed its burst of 268 ms and would stall
the lane. One account for each relay does not either, because faulty guests choose an honest relay and spend it. Each relay
thus has two, with an allowance for each investigation. A workstation pays only for a proof that is invalid or abandoned.

### Not fixed

- **A failed round blames nobody.** The hospitals' sketches need the shards whose loss fails the round, and without them any
  update has a valid answer. The model is unchanged, statements list that credit separately, and the next round is
  investigated. The attacker knows that, so it only loses one round.
- **The proof admits twice the budget.** An `over_budget` round can therefore end with every hospital cleared.
- **A false edge to a workstation that never answers** leaves only that workstation's hospital with a strike.

### The simulator's adversaries

`TestSkippedRoundsStayWithinTheBound`, seed 1, one workstation a hospital. No honest hospital had a verdict.

| Hospitals | Rounds | Bound | Skipped with late refutations | Skipped with random tactics |
|---|---|---|---|---|
| 7 | 1,000 | 8 | 8 | 4 |
| 10 | 45 | 12 | 12 | 6 |

So the bound is tight. Without the second fix, the run of 7 hospitals fails at its ninth skipped round. The first run of
1,000 rounds failed in the simulator's final audit, which read only one page of 4,096 entries.

The adversaries also found that a check-in of a suspended hospital crashed its validator, after an index became unsigned.

## The deadline for answers

### Problem

The deadline was `submit_timeout` and the end of the next round. An investigation costs more than a round, so honest hospitals
became overdue where many workstations share cores: in `two-giants`, in `skewed`, and with 400 workstations on 8 cores. The
simulator missed it because an answer takes no simulated time, and the promise check because it accepts `overdue` in a run with faults.

### Options

The deadline has one purpose: to take a workstation that cannot answer off the rosters. Only the last option was built.

| Option | Outcome |
|---|---|
| 10 minutes for each sampled round | A silent workstation just below the trigger keeps the model for 120 more rounds of 5 s. Skipped rounds keep the fault |
| A timeout from the work of all answers | The ledger does not know how many workstations share a core. Assuming all gives 2 hours |
| `submit_timeout` from the latest answer | A relay's pause grows to half of the elapsed time, and so exceeds any fixed gap |
| Extend only for answers of f+1 hospitals | Faulty hospitals cannot do that alone, but neither can the last giant |
| **One answer's work, or three times the time to the latest answer** | Silence extends nothing. Answering one by one gains at most 10 minutes or 16 rounds |

An extension can hold a roster: for each of the at most 4f skipped rounds, and when 4 investigations fall within 16 rounds. An
`over_budget` round gets none, because hospitals can cause those without a penalty (["What silence can hide"](#what-silence-can-hide)).

The first version counted only an investigation's own answers. With every round investigated, those for round 2 waited behind
those for round 1, and 54 hospitals became overdue.

### The last f hospitals

[On 60 machines](promise-check.md#second-pass-on-457287c), the honest hospitals had answered for a skipped round after about
30 s. A flooder, which had overloaded its own machine, answered until 84 s, and 14 sources of garbage never did. The roster of
round 3 came 261 s after the result. The tests allowed that: they required only the bound of 10 minutes.

| Option | Deadline in that run, computed | Cost |
|---|---|---|
| Let the test wait for 10 minutes | 252 s | One hospital holds a consortium with short rounds for that long |
| No extension after a skipped round | 14 s | Most honest hospitals would have been overdue |
| No extension once at most f hospitals are pending | At most 90 s | The last giant is overdue |
| **That, but their answers count for `submit_timeout` plus their computation on one core** | The same | A few hospitals that are three times slower than both limits are overdue until they answer |

With the default `submit_timeout` nothing changes, since three times it exceeds 10 minutes. Sampled rounds keep the full
extension. f hospitals can still reach 10 minutes while an honest hospital has a workstation that never answers.

### Less work, and later

- [The kernel](sketch-kernel.md#second-attempt) needs about 0.6 of its former time with SIMD, and half without.
- A relay delivers to f+1 validators instead of all. On an overloaded machine its retry after 1 s probably reaches the others anyway.
- An answer uses half of the cores. Pausing it for the next round would stop the progress that moves its deadline, and an
  overdue workstation's check-in waits for it.
- The runner held answers until the check-ins were done, and then gave them all cores. Now they also get only an eighth during
  uploads and recovery. One answer at a time gave fewer than one a second at load average 300.

Only the kernel's gain was measured alone.

### Runs

One machine with 32 virtual CPUs, shared with other work. Every round is investigated.

| Scenario | Version | Load average | `overdue` | Result |
|---|---|---|---|---|
| `two-giants` | Before | 250 to 300 | 120 | Round 3 had no credit |
| | First version | 140 to 260 | 0 | Answers took 109 s. Rounds 2 and 3 aborted; the check-in of round 1 already took 13 s |
| | First version | 90 to 145 | 54 | See above |
| | Earlier investigations count, two runs | 77 to 270 | 0 | Failed: round 3 credited 1,849 and 2,129 of 2,272, after a check-in of 18 s |
| | And the runner pauses for check-ins | 30 to 110 | 0 | Passed. Answers took 46 and 40 s. The load was lower too, so the pause's own gain is unknown |
| `skewed` | First version | 145 to 155 | 0 | Passed. Answers took 55 and 49 s |
| `garbage` | Earlier investigations count | 80 to 200 | 3 sources | Passed |
| 13 hospitals of 40, 5,000,000 parameters, 25 s | The same | 55 to 155 | 0 | Passed. Answers took 40 and 38 s |
| `full-size` | Final | 110 to 150 | Not read | Stopped after 7 minutes, with 2,017 of 2,276 answers after 220 s |

### The library's stored updates

With a key from a seed, or a read-only key directory, updates stayed in memory. Refusing such a configuration would break all
those programs. They now use the user's state directory, and masking fails only if that cannot be written either.

### A quorum that could order nothing

Seed 4830 with 4 validators and `--investigations` made an honest hospital overdue. One validator was down, and a new one sent
heartbeats for 3 s before it had its snapshot. The answer timer counted that time, while the answer waited behind a certificate
that could not be ordered. The timer now counts only peers that have reached the investigated round.
`TestAnswerTimerPausesWhileTheQuorumNeedsAJoiningValidator` replays that seed.

The notice could instead wait for the answers in its validator's relay. That would let a faulty hospital add a relay's pauses to the
deadline, so it was not built.

## What silence can hide

### Problem

A hospital that answered last could put an oversized update into its edge to a workstation that never answers. Statements then
counted its credit as verified, and only the silent workstation's hospital had a strike. The simulator had this tactic, but
checked only verdicts. It never computed a statement, and it excused any exclusion of a hospital that had lost an update. The
promise check has no false edges.

### What no rule can do

Only the two ends can compute an edge. So these worlds give the same ledger: the silent workstation sent the update, or any
one of its neighbors did. Every other hospital has such a neighbor, unless it dropped out, and accomplices can pass an excess on
through false edges on which both ends agree.

| Option | Outcome, on paper |
|---|---|
| Open the edges, or let neighbors vouch | Exposes or frames the silent workstation |
| Name the suspects in the verdict | The list is all other hospitals. A list of workstations would mislead, because colleagues can carry each other's excess |
| Keep the neighbors off rosters | One silent attacker removes 59 honest workstations |
| Let strikes of skipped rounds expire or lapse after a backoff | Spares honest hospitals, and gives up the bound of 4f |
| One strike for each missing workstation | A workstation is good for two skipped rounds, so the bound becomes 6f |
| Unverified credit only for hospitals with an edge to the silent workstation | Unsound, because of the accomplices, and nearly the same set |
| **No verified credit until every hospital is cleared or guilty** | Chosen. It follows from the existing entries |

With that rule one lost disk leaves all credit of its round unverified, and a payer could no longer tell who had answered. So
statements also list the unconfirmed part.

### One lost workstation

It is on at most two rosters of skipped rounds, because the third waits for the first one's verdicts. With a pending sample it
could still have three strikes, which kept its hospital off. Strikes for one workstation, in rounds that it joined before its first
deadline, no longer do. The first design compared keys instead of rounds; a hospital could have restored an old key before each
deadline, and had all its silences counted as one.

In `TestOneLostWorkstationAddsTwoSkippedRounds`, f = 1 and 6 of 10 rounds are skipped. With a new lost workstation whenever the
attacker needs one, all 6 of 6 still are. The runs of 1,000 rounds with 7 hospitals skip 8 and 5, against a bound of 8.

### Rounds without a verdict

f hospitals cannot fail a round: that takes the expired recovery timers of q−f honest validators, and the simulator treats
any failed round as a violation.

They can exceed the budget without a verdict, since the proof admits up to twice theirs. With a third of the weight, they reach
two thirds of the budget, and need the honest updates to add the rest in their direction. The 19 largest hospitals of `two-giants`
have 66%, and need nobody. The model gains nothing from that, because the aggregate is scaled. But each such round gave
permanent strikes for honest lost disks, so those now expire. A silent source gains no more from that than it had just below the
trigger, where the applied norm is the same and strikes already expired.
