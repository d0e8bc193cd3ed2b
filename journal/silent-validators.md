# A round with a third of the validators silent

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

Each gateway now takes two uploads of a hospital at once, not four. That keeps 16 flows on the hospital's link, against 12 before and the 38 that [starved each other](failover.md#causes-and-options).

## Link rates

The order was by rank divided by rate, so with 21 validators at 1 Gbit/s and 10 at 300 Mbit/s, a slow one that came first stayed among the first three or four. Its downlink already binds the round.
Validators are now sorted by how often their rate can be doubled within the (f+1)-th highest. At least f+1 are in the first class.
