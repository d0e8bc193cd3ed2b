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
