# Relays after the deadline, and after losses

## Problem

A model's runs with spread arrivals showed slow members that held the close for 88 to 196 s after the deadline.
From 2 s before the deadline, and for good after k shards of losses, a gateway sent only directly: n/k = 2.8 times the bytes, when time was shortest.
[The first design](relays.md#the-bound-h) did that so that the bound H needed no time for relays.

Reading the plan showed a second cause. Its limit of memory counted a hospital with a standby twice, so `foundation-late` relayed only 14 of its 21 slow hospitals.
Seven members on 50 Mbit/s sent each batch directly, in 200 s instead of 71. A hospital's two gateways now share the two incomplete shards that a validator holds.

## Options

| Option | Result |
|---|---|
| Add the time of a failed attempt to H | Liars could hold each phase longer. Rejected |
| Allow a fixed number of lost pieces | H has no slack that grows with the model, and `grace_period` is one piece at some size. Rejected on paper |
| Send a piece only while the direct fallback still fits H | No new time, whatever relays do. **Built** |
| Give pieces a higher priority than direct fragments | A connection carries one message at a time, so a starved fragment blocks the next piece. The gateway schedules both instead, in small windows |
| Send a lost piece again at once | An honest relay is late by the 9 s of its own batch at full size. Lost pieces come after the last new one, by when late ones have arrived |

## Why H does not grow

Validators report their fragments 250 ms after each arrives. The reports only grow, and a fragment goes directly at most once.
Let D be the time of all unreported fragments and all queued pieces at the approved rates. At the start of a batch, D ≤ B.
Let L be the deadline plus 2·B, or plus B while another batch may follow. The gateway keeps now + D ≤ L:

- It sends a piece only if that still holds with the piece's bytes added to D. So the piece may be lost entirely.
- If no piece fits, it sends the unreported fragments directly. D then falls as fast as the time passes.
- A batch that starts with now + D > L sends no piece, and takes B as before.

A false report that claims a fragment lowers D only by bytes that go to the liar. One that denies a fragment leaves D as it is. No step needs an honest or punctual relay.
The batch in transit at the deadline so ends within B if another follows, and the last within 2·B. That leaves the third B for the repetition, as before.
A delivered piece costs k fragments and removes n from D, so the spare time grows as soon as one piece fits.
`gateway.TestLostPiecesLeaveTheBoundItsTimeForTheNextBatch` shows both limits with relays that forward nothing.

The relay had two limits, which it keeps in another form:

| Limit | Before | Now |
|---|---|---|
| Its own H | It dropped all fragments if it was busy at the deadline | Fragments get only idle links once its own batches have less than B until their L |
| The close | It took no piece after the deadline, so a faulty gateway's budget had 3·B to leave | It takes pieces for 2·B and queues a third of the budget, which has the last B. The close drops those of batches that are no head |

## Which relay gets a piece

The cost of a relay is its pending pieces, plus 4 for each k fragments that it has not delivered of one piece, at validators whose downlink is not full.
A sum over its pieces would have made f silent validators look like a loss of each honest relay. A late relay is chosen again once its fragments arrive.
With 256 pieces instead of 64, a liar's first piece costs 0.4% of a batch. In `relay.TestBatchCostsOneModelAndTwoPiecesForEachFaultyRelay`, f liars cost at most two each.

## The uplink stayed at 90%

A trace of `late-arrivals` showed no idle time between pieces, and a rate of exactly the approved 90%. Pieces of 160 KB are too short for the pacer to measure.
They are now longer than 256 KiB if that leaves 32 of them. One batch of 10 MB, from its first piece to the acknowledgements, in two rounds:

| Link | Pieces of 160 KB | Of 330 KB |
|---|---|---|
| 3 Mbit/s | 30.4, 30.2 s | 29.2, 28.0 s |
| 5 Mbit/s | 18.9, 18.3 s | 17.5, 17.2 s |

The second rounds use 95% and 93% of the link.

## Measurements

One run each, in pairs at the same time on five shared cores. The links bind. The sealing rule is the earlier one, which still causes second batches. No run lost a credit.

| `close_s` by round | Before | After |
|---|---|---|
| `late-arrivals`, with the first change alone | 55.3, 57.3, 61.6 | 40.0, 42.8, 49.4 |
| `relay-liars-late`: arrivals until 1 s before the deadline; three of ten relays lie in round 2 | 26.1, 25.6 | 10.9, 10.6 |
| The same with 10 MB and four relays, of which three lie | 60.7, 69.8 | 27.5, 30.7 |
| `ingest_s` of `relay-liars`, whose updates arrive at once | 13.2, 18.7 | 13.0, 15.3 |

With [replacements](replacing-batches.md) too, three runs of `late-arrivals` had a `close_s` of 7.2 to 10.1, 9.1 to 11.6 and 21.5 to 22.7 s.
The simulator then passed 440 generated schedules: 340 with `--relays` and members, standbys, a coalition or stalls, and 100 on rated links.
With two relays killed and one paused just after the deadline, then two liars and two members' gateways killed, then one more relay killed, three rounds closed after 21, 32 and 36 s instead of 106, 70 and 88 s.

## Limits

- If every piece is lost, a batch takes one model longer than a direct one, as far as it has the spare time.
- A batch that starts less than a few pieces' time before the deadline sends directly until the phase is due, because another batch may follow.
- One that starts more than B after the deadline goes directly.
- A liar with one of the last pieces costs about 2 s: the timeout of the reports, and the piece.
- The limit of memory leaves the members on 100 Mbit/s of `foundation-late` direct. Their 100 s are below the 119 s of the slowest.

## Changed tests

| Test | Replacement |
|---|---|
| `TestRelaysAreGivenUpByTheDeadlineOrAfterTheTimeOfADirectDispersal` | `TestNoRelayDelaysABatchBeyondTheTimeoutOrADirectDispersal` measures the end of the batch on a rated link, under 40 random adversaries |
| `TestQueuedBatchGoesDirectlyOnceKValidatorsHaveLostTheirShards` | That rule is gone. `TestThirdBatchIsAnnouncedOnceAQuorumHasTheFirst` keeps its early acknowledgement |
| `TestRelayTakesNoPieceAfterTheDeadline` | `TestRelayTakesNoPieceInTheLastThirdOfTheGatewaysBound` and `TestGatewayQueuesAThirdOfItsBudgetAfterTheDeadline` |
