# Budgets against floods by members

## Problem

A model review crashed a validator with two workstation keys, whose pending requests each held 216,000 decoded tensors in
an unused field. It also turned a 6 s round into 57 s with 16 MiB frames of CBOR nulls, decoded on the event loop. All
limits counted encoded bytes or messages of one connection. None counted decoded size, caused work, or a hospital's sum.

The simulator missed both, because an event takes no time in it and it has no transport. The promise check's faulty
validators lie, but send no more than honest ones. The simulator now delivers costly messages and applies each kind's
limits, which checks logic only. Time and memory are checked by `scenarios/floods.json`, on real processes.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Bound on decoding | Count the CBOR items before decoding, with a limit for each operation and kind | The library's limit is for each array, so nested arrays multiply it |
| Request types | One array of arguments for each operation on the wire, and one Go struct in memory | One Go type each accepts the same bytes, and changes over 100 call sites |
| Cost of work | Prices from sizes and counts | Measured time grows when the validator lacks CPU, and would then throttle an honest leader. It only orders the event loop's queue, which never idles |
| Excess | Delay | A ban needs proof, and an honest validator that catches up looks like a flooder |
| Clients | An allowance for each key and round, then the hospital's bucket | A rate for each key lets 800 keys add up. A bucket for the hospital alone lets one key starve its colleagues |
| Large answers | Read only on request; the oldest is closed when memory is short | If they wait for a shared pool, f stalled answers block the honest one |
| Surcharge while in debt | None | It would beat our flooder, but not one that stays just under the rate |

## Measurements

`floods`: 7 hospitals of 40 workstations, 5 million parameters, 2 flooders whose workstations take no part in the rounds.
Four rounds without the flood, then four with it. One machine with 32 cores, shared with unrelated builds and tests, so
every ratio is noisy. Memory is the largest peak of any validator, flooders included. No run lost a credit.

| Version | Load average | Mean `round_s` without | With | Ratio | Peak MB |
|---|---|---|---|---|---|
| Request types only | 53 to 52 | 2.17 | 52.57 | 24.3 | 3,172 (an honest one: 2,485 MiB) |
| First budgets: 1/(4f) core, three free models for each key | 52 to 96 | 4.23 | 9.60 | 2.27 | 1,471 |
| 1/16 core at most, one free model, one store miss for each request | 83 to 87 | 2.91 | 5.15 | 1.77 | 1,468 |
| The same | 52 to 38 | 1.35 | 3.14 | 2.33 | 1,470 |
| 1/64 core at most with a refund for each round, fetches at 2 ms | 109 to 87 | 3.84 | 3.41 | 0.89 | 1,456 |
| The same | 78 to 102 | 6.40 | 4.77 | 0.74 | 1,457 |
| The same | 130 to 77 | 2.23 | 2.35 | 1.05 | 1,397 |

The second row's flooder wrote each request separately, and took more of the machine itself. The changes within a row
were not measured one by one. Ratios below 1 are noise. The least loaded run had the worst ratio of its version, so the
last version still needs a quiet machine.

Without a flood, the busiest validator used 2.1 to 2.6 CPU seconds a round before the budgets, and 2.1 to 2.8 after.

## Wrong guesses

- A lookup in the store was priced at 3 µs. Next to a 4 MiB payload it loads that whole block: block and payload
  requests allocated 1.6 GB in 9 s. Hence the flat 2 ms, and the stop at the first miss.
- 1 KiB seemed enough for a request without arrays. A fingerprint for 148 validators is larger. A test now builds the
  largest honest messages.
- The gateway's rule of one guest hospital at a time seemed to bound upload buffers. Stalled uploads did not count.

## Misses

- 13 hospitals of 20 workstations, 2 million parameters, 4 flooders, load 102 to 130: `round_s` went from 1.87 to 7.86,
  a ratio of 4.2, with no lost credit and 786 MB. All processes together used 63 to 133 CPU seconds a round instead of
  17, on an overloaded machine. Separate machines would show how much of that is the victims' own cost.
- If the flooders' own workstations take part, the others wait for them while their throttled gateways fail them over:
  3.04 to 16.46 s, measured before the last version. Only the flooders' workstations lost credit.
- A flooder can have its ledger quota of valid junk ordered in every round. A quota for each payload kind would end that.

## Uploads, handshakes and separate machines

Two more faults, `upload_flood` and `handshake_flood`, try what the first flooder left out. Guests' updates now go to the
[spool](update-spool.md). Writing the second showed three faults in the acceptor. An unauthenticated connection could make
TLS buffer 256 KiB, or 1 GB for all 4,096; it now has 16 KiB. One source could take the whole handshake rate, and evict the
pending handshakes of all others; both are now shared by source address. A fixed rate for each address would have been simpler,
but would throttle a hospital behind one proxy when nobody floods.

13 virtual machines of 8 cores, 1 Gbit/s, 40 ms, MTU 60,000; 40 workstations each, 5 million parameters, 4 flooders. Healthy
validators ran in control groups of 2 GiB without swap. None was killed and no credit was lost. One run each:

| Faults | `round_s` without | With | Ratio of the means |
|---|---|---|---|
| `upload_flood` | 3.50, 3.36 | 4.87, 6.26 | 1.62 |
| `flood` and `handshake_flood` | 3.67, 2.98, 2.82, 3.06 | 4.64, 6.11, 5.90, 6.42, 5.76, 4.91, 4.89, 5.60 | 1.77 |
| `flood` | 3.33, 2.91, 2.97 | 4.88, 9.09, 4.59, 8.13, 7.52 | 2.23, a miss |

In the last run a sampled investigation overlapped every flooded round and no healthy one. We did not separate its cost from the flood's.

We had blamed shared CPU for the slowdown when the flooders' workstations take part. A timeline of 7 validators on one machine
(1.89 s to 12.99 s) shows 10.2 s from the check-in deadline to the roster, which is the grace period: a throttled gateway
cannot finish its group, and says that it is busy. Ignoring the busy flag of a peer in debt would beat this flooder, but not a
liar that stays within its budget, and could cost an honest validator that catches up its batch. It remains a miss.

## A second measurement, and why a liar can still hold the grace period

The same 13 machines on 4bb4da6, with investigations sampled 1 in 1,000. Our script failed to impose the control group, so these
runs had no cap; the largest resident size was 1.56 GB. Healthy hospitals lost no credit. One run each:

| `flood` | `round_s` without | With | Ratio of the means |
|---|---|---|---|
| The flooders' workstations take no part | 3.67, 2.99, 2.76 | 4.59, 5.43, 4.70, 4.52, 4.36 | 1.50 |
| They take part | 3.04, 2.95, 2.93 | 15.00, 4.07, 7.55 | 2.98, a miss |

The first flooded round of the second run held the grace period of check-in. A gateway on a slow link is promised its credit, and until
its delivery arrives, a validator sees only its heartbeats. A liar can send the same heartbeats. So any rule that keeps the promise
lets one liar hold the grace period. The options were judged by argument, and none was built:

| Rule | Why not |
|---|---|
| Wait only if f+1 gateways are busy | A single slow hospital loses its credit |
| Stop waiting for a gateway that has overrun before | A liar finishes after 9.9 s. An honest hospital pays for an outage in the next round too |
| A budget of waiting time for each hospital | A hospital that is slow in every round needs all of it in every round |
| Do not wait for a gateway that exceeds its work budget | It beats only this flooder. In the logs of the fault run on 60 machines, at 100 Mbit/s, no flooder exceeded it |
| A shorter grace period for check-in | In that run, the last check-ins of two rounds were finalized 11 and 12 s after the deadline |

The rule stays. It costs at most 20 s of a round of 600 s, and the hospitals can lower `grace_period`. It does not decide
`standby-liars`, whose closes took 2.6 to 4.5 s on 60 machines.

With 60 validators on one machine and a limit of 20,000 descriptors, the handshake flooder's process reached that limit in three of
three runs on 1070b6f. On 4bb4da6 its peaks were 16,559, 15,726 and 16,385.

## Summary of the flood runs of protocol 2

In these runs, 4 of 13 hospitals of 40 flood the others, with 20 MB updates. Each hospital has a virtual machine
of 8 cores (1 Gbit/s, 40 ms, MTU 60,000). No validator died and no healthy hospital lost credit.

| Scenario (one run each) | Mean `round_s` without the flood | With it | Ratio | Peak memory |
|---|---|---|---|---|
| `upload-floods`, in control groups of 2 GiB | 3.4 | 5.6 | 1.6 | 1.33 GB |
| `handshake-floods`, which includes the fault `flood`, in the same | 3.1 | 5.5 | 1.8 | 1.60 GB |
| `floods` | 3.1 | 4.7 | 1.5 | 1.56 GB |
| `floods`, and the flooders' workstations take part | 3.0 | 8.9 | 3.0, above the target of 2 | 1.51 GB |

## The price of a piece

A request for a piece of a model or an aggregate cost the 2 ms of a lookup in the store, although it reads a file. A peer therefore got 7 pieces a second however small they were,
and a [lagging validator](trial-of-downloads-and-storage.md) fetched packed aggregates at 1.5 MB/s from three peers. It now costs 0.1 ms and its bytes. A piece that is not stored in the requested form
also costs its raw bytes, since packing takes 1 ns for each: otherwise a flooder could have 2 MiB packed for the price of a tiny answer.

| Pieces of 256 KiB that pack to 72, from one peer in virtual time (`TestPieceIsPricedByItsBytes`) | Before | After |
|---|---|---|
| Stored packed, as aggregates are | 7 a second, 0.5 MB/s | About 90, 6.5 MB/s |
| Packed for the request | 7 a second | About 36 |

`floods` lost no credit afterwards, but **misses its `max_slowdown` of 2, as it did before this change.** On 32 idle cores at f82fbae3 its rounds took 2.2 s without the flood, and 12.4, 16.5, 2.7 and 14.3 s with it.
Side by side on 16 shared cores each, the ratio was 3.1 at 7310012c and 3.7 afterwards, in one run each. There a flooder's own gateway held the check-in for 3 to 10 s, and the uploads took twice as long. Which change began that is not known.

## The size of an answer with a piece

Artifacts travel in pieces of at most 2 MiB, but the transport still allocated any announced answer up to the size of a snapshot or a model: 64 MiB to 2 GB, twice over
for all peers together. A faulty source needed only to be asked for a piece. Such an answer now has at most 2.2 MiB (`node.TestAnswerWithAnArtifactHoldsOnlyOnePiece`).
Found by reading the code. Answers with a snapshot or to a query keep the larger limit.

## Why `floods` misses its limit

The flood's work is not the cause. At 754a0629 on 8 shared cores, the uploads took 5.7 to 6.6 s without the flood and 7.0 to 8.4 s with it. That run passed with a ratio
below 2, because its rounds are slow anyway. The rest is two waits at the end of check-in, which a temporary log of each awaited gateway showed in a copy with 16 workstations a hospital:

| Flooder | What the validators see | Hold | Why they wait |
|---|---|---|---|
| The one that stops reading | It was in service when check-in opened, and leaves service at about the deadline | 10 s, in the first flooded round | So does a validator that crashes. Its workstations need that time to reach another (7d7cb252) |
| The one with valid messages | It is throttled, falls a round behind, and states that its workstations wait | 0, 6.8 and 2.9 s in the later rounds | So does an honest validator that catches up. The scenario's `offline` workstations do wait there for the round, and then do not check in |

The first wait alone adds 2.5 s to the mean of four rounds, and a round takes 2.2 s on 32 idle cores. So the ratio is at least 2.1 there, even if the flood cost nothing.
Both waits keep a promise of credit, and the options [above](#a-second-measurement-and-why-a-liar-can-still-hold-the-grace-period) would each break it.
A proof that the gateway is faulty does not help either, since its workstations are promised their credit too. The scenario and the rule stay, and the miss is a known issue.

The other two scenarios are meant for 13 machines. On 8 cores of an overloaded one, at 754a0629, both miss the limit too (one run each):

| Scenario | Without the flood | With it | Credit |
|---|---|---|---|
| `upload-floods` | `round_s` of 32 s | 77 s, a ratio of 2.4. The uploads were held for 34 s after the deadline, against 5 s | None lost |
| `handshake-floods` | 15 to 17 s between openings | 44 to 65 s. The flooders try 48,000 connections a second on the same cores | None lost in 10 rounds. A timeout of 7 minutes ended the run before its checks |

The miss of `upload-floods` is therefore not the known issue: it held the uploads, not check-in. Which gateway held them, and why, was not traced.

## Two attempts to shorten the holds

Each wait [above](#why-floods-misses-its-limit) was removed in a temporary build, and tested in virtual time.

| Attempt | Result |
|---|---|
| A gateway that fails during check-in gets 3 s after the deadline in place of 10 s | `TestFlooderThatStopsReadingAtMostDoublesFourRounds` passes, and no other test of the deadlines or the gateway fails. But it shortens the documented time in which a gateway may restart for its firewalled workstations, and leaves the second wait |
| Check-in ignores a validator's statement that its workstations wait | Punctual workstations are refused as late: `TestRosterWaitsForACheckInAtAGatewayInThePreviousRound` and `TestCheckInWaitsForAValidatorThatCatchesUpOnlyForItsOwnWorkstations` fail |

Neither was kept, and no rule can meet the scenario's limit against every flooder. An honest gateway may need the whole `grace_period` for a workstation that was punctual, and until it delivers, the validators see only its heartbeats.
A flooder can send the same heartbeats in each round. So any rule that keeps the credit lets it add `grace_period` to each round, and the ratio is at least (2.2 s + 10 s) / 2.2 s with the scenario's settings.
The holds are inside the term G of the close bound.

`handshake-floods` was traced at e9f50bfd on 32 otherwise idle cores. It finished in 200 s and lost no credit, but `round_s` went from 2.2 to 18.7 s. A flooder's own gateway held check-in for 5 to 22 s in each round, which is the same wait.
The part above 19 s is probably the run clock, as the flooders kept the machine 87% busy. Without that hold the ratio is still about 2.3 on one machine: the uploads took 2.7 to 4.8 s in place of 1.6, and the close 0.8 to 1.5 s in place of 0.4.
