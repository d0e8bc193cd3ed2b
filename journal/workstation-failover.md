# Workstation failover

[failover-state-machine.md](failover-state-machine.md) supersedes the rules for selecting a gateway.

## Problem

Up to 19 of 60 validators can be dead, silent or lying, the workstation's own among them. Silence takes 3 s to detect,
so trying validators one by one costs up to 57 s, all inside `ingest_s`. A gateway has only 4 guest batches, so the 40
workstations of a hospital should land on the same one. And a false "late" must not cost a receipt.

## Selecting a gateway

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
validator is merely loaded. That was built later, from half the timeout on ([failover-throughput.md](failover-throughput.md)).

A validator that was silent is still probed, but a selection waits only 150 ms for it; the probe goes on in the
background and restores it for the next phase. My first version also waited 150 ms between waves of such probes, so each
later phase cost 770 ms. Starting the next wave at once when only known-silent probes are pending gave 170 ms.

When n−q+1 validators are all unhealthy there is no quorum. Each search then probes the own validator and one random
other, with a backoff up to 2 s, so that 2,400 workstations do not load validators that are restarting. In one run of a
2-minute outage a workstation sent 68 to 140 probes, and had its receipt 0.03 to 5.3 s after the end.

## When a refusal is final

The first plan accepted "late" with any verified result entry. That is wrong: the entry shows that the round ended, not
that this workstation is uncredited. Now:

- A refusal needs f+1 validators. They are asked with `BeginUpload`, which has no body and, unlike `GetReceipt`, does
  not wait for the close; so a false "late" still leaves time to upload elsewhere.
- A certified abort, or a certified roster without the check-in, needs one validator.
- If the update was ever countersigned, either case is followed by `GetReceipt`, because that batch may still be
  finalized, and credit survives an abort.

### At scale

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

## Stalled gateways

A gateway that misses its `ReceiptWithin` keeps its attempt, and one more starts elsewhere. Each open attempt doubles
the next wait, so a slow ledger causes a logarithmic number of extra uploads. I first capped a stated time at half the
upload phase. An honest gateway can exceed that, since it keeps its last batch for the deadline. So the own gateway may
state the whole phase, and another a quarter of it (30 s at least). After the commitment a shorter limit applies
([overdue-batches.md](overdue-batches.md)).
