# One remote chain for each validator

## Problem

With f validators down and no standby, their punctual workstations were refused everywhere. No liar was needed. At 1aee754, on one machine:

| Scenario | Lost | Cause |
|---|---|---|
| 60 × 40, 5,000,000 parameters, 19 silent, burst, 32 cores, one run | 75 | 7,706 refusals "serves 2 other remote hospitals", from all 41 running gateways |
| 16 × 40, 1,000,000 parameters, 5 silent, burst, 2 cores | 0 and 37 | The same kind |
| 16 × 40, 5 killed, arrivals over 50 s, one run | 48 | The 4 remote batches of each gateway were not rationed |

A chain belonged to one hospital, and a gateway had two remote ones. Under load a hospital's workstations disagree on which gateways are alive, and one
stray workstation took a chain for the round. The full-size run showed only this cause: no gateway refused for its batch limit.

## Design

A group or batch of remote workstations names `identity.RemoteHospitals` instead of a hospital. The ledger's rule "one chain for each gateway and hospital" then gives
one remote chain without a new rule. Stored blocks name real hospitals, so their limit of two needs no version check: the new chain always passes it.

- **Rationing.** Remote slots accrue like own ones, and `guest_batch_budget` is 12. The upgrade replaces a stored 4, which cannot be told from a chosen one.
  A gateway cannot know who will still come, so it always expects one more. It skips the pause when the hospitals that it has seen are complete.
- **Check-ins** had the same fault, and got the same design.
- **Two mask layers.** One hospital always fits `MaxBatchBudget`, and several may not. A batch takes what fits. The gateway keeps as many slots for the deadline as all missing remote
  workstations would fill. Refusing uploads beyond the free slots would delay no receipt, but two liars could then reserve them with empty uploads.
- **Light gateways** get one decision for each run of their workstations in a batch, so they never read another hospital's receipts.
- **Investigations** already kept the challenge and the commitments of each workstation. Only their order by hospital had relied on the batches.
- **A slow remote workstation** keeps its update at the gateway, as an own one does.

### Liars in a shared batch

Sharing gives a liar two new attacks. Each has a test and a mutation.

| Attack | Rule |
|---|---|
| Its workstations fall silent one draft after the other, 3 s each | After three failures in a row, hospitals that have caused one are sealed separately. One slot is kept for them, because an honest dropout is a failure too |
| It has its workstations credited elsewhere, so that the ledger rejects batches until the 60 deliveries are spent | Once only f spare deliveries are left, hospitals that have caused a rejection are refused |

Not built: refusing a hospital at its second failure, or always sealing in order of failures. Under overload honest hospitals fail too, and would upload again or wait for the deadline.
Liars can still cost time, about f+3 drafts, which may be more than is left.

### Link rates

A hospital's order of gateways is sorted by rank divided by approved rate, with rates capped at the (f+1)-th highest. Equal rates keep the Latin square.
Sorting by rate alone sends every hospital to the same few validators. A cap at the (2f+1)-th highest would ignore 20 fast links among 40 slow ones.
With those, a slow validator is among the first three less than half as often as before. No run on rated links has measured the gain.

## Results

Each run passed the independent output checker. Other jobs shared the machine, so the times mean little.

| Scenario | Lost |
|---|---|
| Spread over 50 s | 0, 0, 0 |
| Burst on 2 cores | 0, 0, 0 |
| 60 × 40 with 500,000 parameters and 19 silent | 0, 0, 0 |
| 16 × 12 spread over 50 s, two mask layers, 5 killed during check-in | 0; the kept slots delayed receipts by up to 41 s |

These runs include the rule that gateways say when they are drained, and the parts were not measured alone on processes. In virtual time, the mutation that removes only the rationing loses credit.

## What remains

A workstation that begins its upload in the last second, while its validator has been silent for about 20 s or more, can still be late: it needs up to 3 s to detect the silence, and the phase does not
wait for a long-dead gateway. That was 3 of 300 schedules with uploads in the last 15 s, and none of 600 with uploads up to 5 s before the deadline.
Waiting would add those seconds to every close while a validator is down. [Early probes](trial-of-deadlines.md) have since cut the 5 s to 1 s.
