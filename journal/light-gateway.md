# The light gateway

## Problem

The [standby](failover.md#the-standby-gateway) was a validator process without a vote. It fetched and executed every block, stored the
whole log, got a heartbeat for each block and every checkpoint signature, and needed an open port. Member hospitals need
the same role 1,000 times, on 10 Mbit/s. At 24,000 workstations the ordered check-ins alone are over 30 MB a round.

## Design

`node/gateway` needs four things from its process (`config.go`): `Progress`, `Timer`, `Peers` and `Ledger`. Package `light`
implements them without a ledger, and `gateway.SelectStep` gives both processes the same answers to workstations.

These options for `Progress` were compared on paper:

| Option | Why not, or why |
|---|---|
| The certified snapshot, for the enrollment | 1.7 MB at 24,000 workstations, and over 30 MB after an investigated round |
| A digest of the hospital's state in each heartbeat, and the state from one validator | Another round trip for each verdict, and validators at different heights do not match |
| **An append-only list of events for each hospital** | Chosen. Validators at different heights agree on a prefix, a count in the gateway's heartbeat acknowledges them, and a restart is a count of 0 |

Reads go over the peer connections, as queries that a validator hands to its ordinary client sessions. Separate client
connections would have left the reads outside the deterministic core, so the simulator could not have run the process.
The receipts of a batch share one query and one checkpoint: 40 separate ones would be charged 80 ms of a member's budget.

A lost certificate is announced by its digest, and sent again only on request. Repeating 60 copies of 55 KB takes 2.6 s of
a 10 Mbit/s link each time.

## What failed

- The gateway answered `GetResult` as soon as f+1 validators claimed the next round. A workstation that then asked for the
  proof of its missing credit found the round still open there. Two of the first 100 standby schedules showed it.
- A check-in 100 ms before the deadline was lost at a member 500 ms away, because notices waited only for validators to
  state that their deadline had passed. They now wait for every gateway with a missing workstation.
- Receipts waited up to 0.75 s, because validators deferred the checkpoint of a block with only contributions, except for
  its gateways. A block with a light gateway's batch is now certified at once everywhere.
- A standby asked its own validator first, which counts as reachable for 5 s after it fails. Each takeover thus lost a
  timeout on its receipts. Validators that have stated the latest event now come first. Every test of credit passed with
  both delays; only the comparison with the old process showed them.

## Measurements

All are from one shared machine with a load of 30 to 85 on 32 cores.

`standby-silent` reduced to 7 hospitals of 8 workstations, 500,000 parameters and 2 silent validators, with 1 Gbit/s and
40 ms. The figures are `round_s` of the round with the takeover, in alternating runs:

| Standby | Seconds |
|---|---|
| Follows the ledger | 2.61, 2.65, 2.77; 2.87, 2.65, 2.72 |
| Light, own validator first | 3.71, 3.92, 3.92 |
| Light, current validators first | 2.75, 2.77, 2.77 |

A member of 40 workstations with 5,000,000 parameters, beside 28 validators, over real TCP with 10 Mbit/s and a queue of
0.25 s, got all 80 credits of two rounds under the default timeouts. Its last receipts took 62 and 54 s. It ran with
`GOMAXPROCS=2` and the working set of 500 MB that a 1 GB machine gives, and used 658 MB and 3 to 6 core-seconds a round.

## Open

The gateway reads whatever a validator sends on the consensus lane, up to that peer's work budget of about 3 MB/s. So one
flooding validator can fill a 10 Mbit/s link, as any host could that knows the member's address.
