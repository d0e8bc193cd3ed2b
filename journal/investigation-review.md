# Model review of the investigation code

## Problem

A model that had not written it read the sketch, the proof, the answer, the ledger's state machine, the relay, the
attester, the workstation's obligation, the hospitals' sketches, the limit and the apply rule. It found no fault in the
cryptography. The rules around it had four, and a test showed each before its fix.

The simulator and the promise check had missed them: simulated workstations all answered truthfully and at once, no
leader censored answers, and the scenario has a single attacker.

## 1. A hospital could switch sampling off

No sample started while an earlier investigation awaited its deadline. A hospital that withheld one answer therefore knew
that the rounds until the deadline were safe, and could fill the whole budget with its own update, for ever and without a
strike. By arithmetic that is 1 round in 17 with 10-minute rounds, and 60 in 76 with 5-second rounds.

Every round can now be sampled. The rule had also bounded the snapshot, so 4 pending investigations now block the next
roster. The price: with short rounds, a program that never answers can collect three strikes within one deadline.

## 2. The bound of 4f skipped rounds was 2f(f+1)

Hospital G hides garbage in its edge to accomplice H, which stays silent and takes the strikes. G repeats that with each
accomplice. Much later they answer and refute. G is suspended once, and all their strikes are gone. At f = 19 that gives
760 skipped rounds instead of 76.

| Option | Bound | Cost |
|---|---|---|
| Strikes of skipped rounds never end | 4f | An honest hospital that is late keeps one, although the source is known |
| The last strike of a round stays, unless the conviction suspends somebody | 5f | |
| It stays unless the convicted hospital had neither a suspension nor a strike (chosen) | 4f | An honest, offline neighbor of a repeat offender needs a quorum's cancellation |

The ledger cannot tell that neighbor from an accomplice, so no rule spares it and keeps the bound.

## 3. A leader could censor answers, and also the deadline

The end of a round voids its payloads and restarts the timeout for censorship. With shorter rounds, a leader made an honest
workstation overdue. It could equally drop the notices, so that its own silence had no verdict.

Roster and dropout notices now wait for the answers and answer notices that were known at their deadline. A certificate
that is voided during the recovery phase gets one grace period. Payloads that outlive rounds would have needed a second
quota and a second pruning rule in the ledger.

## 4. Verification was free

In the test, a relay had all its 40 deliveries in 4 s verified; it now gets at most 3. Its guests' deliveries also replaced
those of its own hospital in the attester's queue.

The transport's budget does not fit: priced for the worst case, 40 honest answers exceed its burst of 268 ms and would stall
the lane. One account for each relay does not either, because faulty guests choose an honest relay and spend it. Each relay
thus has two, with an allowance for each investigation. A workstation pays only for a proof that is invalid or abandoned.

## Not fixed

- **A failed round blames nobody.** The hospitals' sketches need the shards whose loss fails the round, and without them any
  update has a valid answer. The model is unchanged, statements list that credit separately, and the next round is
  investigated. The attacker knows that, so it only loses one round.
- **The proof admits twice the budget.** An `over_budget` round can therefore end with every hospital cleared.
- **A false edge to a workstation that never answers** leaves only that workstation's hospital with a strike.

## The simulator's adversaries

`TestSkippedRoundsStayWithinTheBound`, seed 1, one workstation a hospital. No honest hospital had a verdict.

| Hospitals | Rounds | Bound | Skipped with late refutations | Skipped with random tactics |
|---|---|---|---|---|
| 7 | 1,000 | 8 | 8 | 4 |
| 10 | 45 | 12 | 12 | 6 |

So the bound is tight. Without the second fix, the run of 7 hospitals fails at its ninth skipped round. The first run of
1,000 rounds failed in the simulator's final audit, which read only one page of 4,096 entries.

The adversaries also found that a check-in of a suspended hospital crashed its validator, after an index became unsigned.
