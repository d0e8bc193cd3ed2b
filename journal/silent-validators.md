# A round with a third of the validators silent

## Timeline

`silent-links` silences 4 of 13 validators, the leader among them, at the roster. Times are from the roster, from the logs and receipts of runs on one busy machine.

| Step | Roofline | Measured | Verdict |
|---|---|---|---|
| A workstation notices the silence | 3 s; 1 s with a standby | 2.8 to 2.9 s | Kept, [below](#not-built) |
| It selects another gateway for the roster | One handshake | 0.45 s more if the first of its order is silent, in virtual time | Now 0.15 s: a small read need not keep the order |
| View change | 0.4 s | Under the healthy hospitals' batches, before any remote one | Not on the critical path |
| 36 to 40 uploads on the hospital's link | 5.8 to 6.4 s | About that | Binds, if no gateway gets more than one hospital's bytes |
| The last batch and its commit | 0.6 s | About that | |
| Wait for silent gateways at the deadline | None after 20 s of silence | None | The 10 s of 1aee754 had gone with [drained gateways](drained-gateways.md) |
| Notices, shares and shard sums | 0.25 s | 0.2 to 0.25 s | The sums are exchanged before the deadline, and no repair ran |
| Unmasking and the result | 0.5 s | 0.7 to 1.6 s | The processor. Disconnected validators now get no stripes |

With 0.5 s of check-in, the roofline is 11 s, and 3.5 s with standbys.

A validator that fails in the last 20 s is still awaited for up to 10 s after the deadline, since its workstations may need it to restart. If the hospital's other gateway is in service,
that is now 3 s (`deadline.TestStandbyShortensTheWaitForAGatewayThatFailedBeforeTheDeadline`).

## Spread of the uploads

A hospital without a gateway sends its updates over its own link, which takes 6.4 s for 38 of 20 MB at 1 Gbit/s. That is the roofline only if no gateway receives more than that.
The table has the busiest gateway's bytes, in hospitals, when 19 of 60 fail: the median of 300 draws of the real order, in a script.

| Gateways for each hospital | Selected by a hash of the key | By the rank on the roster |
|---|---|---|
| 3, as before | 1.34 | 1.34 |
| 4 | 1.21 | 1.03 |
| 6 | 1.08 | 1.00 |
| **8** | 0.97 | **0.89** |
| 12 | 0.89 | 0.79 |

With 4 of 13, which is all that earlier emulations ran, three gateways give 0.92, so they never showed it. The limit of three came from the time when each remote hospital had a chain of its own.
Now a gateway's batch mixes hospitals, so a wide spread adds no batch once most gateways have one. When few fail it does, so a hospital uses one gateway for five uploads, and at least two.
In a copy of `foundation`, a minimum of three turned 12 uploads into 9 batches, each of which the slowest validators must receive.
A first version took the hospital's size from its quota. A trial showed that the default quota is 50 for a hospital of one, so the size is now that on the roster.

Eight gateways also made `silent-links` slower, with an `ingest_s` of 10.4 and 10.8 against 9.8 s at best. Of 12 validators, half of the eight lists have no second entry, so a silent one's uploads joined the next list.
All flows are equally fast, so the doubled lists were left at the end, and met at one downlink. A list now has at least three entries.

Each gateway now takes two uploads of a hospital at once, not four. That keeps 16 flows on the hospital's link, against 12 before and the 38 that [starved each other](failover.md#causes-and-options).

## Link rates

The order was by rank divided by rate, so with 21 validators at 1 Gbit/s and 10 at 300 Mbit/s, a slow one that came first stayed among the first three or four. Its downlink already binds the round.
Validators are now sorted by how often their rate can be doubled within the (f+1)-th highest. At least f+1 are in the first class.

In a copy of `foundation` with 16 validators, and the model and the rates divided by 50, the killed hospital with 10 workstations had its receipts after 44.8 s. The kill, one copy of each update
and one batch at the fast rate take 44.4 s, and no workstation started a second remote attempt.

## Results

`round_s` of the faulty round. Other jobs kept the load average of the 32 cores between 100 and 700, so the spread exceeds the gains. Every run passed the output checker with no credit lost.
"After" includes the other changes of that day.

| Scenario | Before, 9b807334 | After |
|---|---|---|
| `silent-links` | 11.6, 12.3, 13.5, 14.4, 14.6, 14.9, 16.7 | 11.3, 11.8, 11.9, 12.9, 13.3, 15.0, 16.6, 20.9 |
| `silent-links-standby` | 3.7, 4.5, 5.1, 5.5, 6.6 | 4.9, 5.3, 5.4, 5.8, 9.4, 11.0, 17.9 |
| The same with the heap settings of a [workstation's standby](workstation-standby.md) | | 4.3, 5.1, 5.3, 5.5, 9.7, 10.3, 10.3 |
| `ingest_s` with 10 of 31 silent, 40 workstations each, 1 MB and 50 Mbit/s; roofline 10.3 | 11.9, 12.0, 13.9, 14.7 | 11.2, 12.2, 12.5, 12.7, 15.8 |

The runs after the change fall into two groups, about 4.5 s apart. In the two slow ones whose logs were read, the workstations left after 5.4 s instead of 1 s. That is the timeout after a heartbeat
that states starvation, so a validator that lacks processor time just before it fails is noticed later. The 17.9 s was a close of 14.5 s, whose logs were not kept.

A copy with 60 hospitals of 40 did not get through its round on that machine, so the gain of the wider spread is calculated, not measured.

## Not built

- **Another hospital after 1 s of silence.** It would save 2 s of 11, but early probes have [multiplied an overload](failover.md#probes-ahead-and-collisions) before.
- **No remote batch while uploads still arrive.** It would save about a third of the batches of `silent-links`. They end long before the last one, and limit what a second failure loses.
