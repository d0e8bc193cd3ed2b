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

That run enforced no memory limit. The next one did: `prlimit --data=1000000000`, which the product now also reads, and `taskset` on
2 cores, beside 18 validators. Unlike a control group, that limit counts no socket buffers and no file pages. All 120 credits of three rounds arrived,
the last after 46, 43 and 38 s, with a peak of 648 MB. Beside 60 validators the machine was overloaded: the first round credited all 40
with 674 MB, and the run was cut off in the second.

## Floods of the downlink

The gateway read whatever a validator sent, up to a work budget of about 3 MB/s. It also accepted 32 MB for each query, and polled each
validator that claimed a later epoch.

| Option | Result |
|---|---|
| Pay for a frame before reading it | Rejected on paper: f validators save up and send 4 MB each at check-in |
| Delay each read beyond what the gateway has asked for | Chosen. f validators get a quarter of 10 Mbit/s. In a test, one flooder's 30 s fell from 31.5 MB to under 1 MB |
| The same on the connection for answers | Built, then replaced by closing it: an honest second copy of a model would have taken 20 minutes |
| Validators push later epochs in pages | Rejected on paper: a forged chain could overtake the honest one, and no conflict would show |

Over real TCP, 4 of 13 validators sent a 10 Mbit/s member up to 3 MB/s each; one round for each version. **The old version also
credited all 40,** because its first model comes with the genesis file. Its download of the aggregate had not ended after 60 s, and the new
one's took at most 22 s. No process can stop a host that sends packets regardless of TCP's window.

## A model review

| Fault | Test that failed first |
|---|---|
| Log entries from one validator were passed on unverified. They now lead from a proven frontier to a certified prefix; f+1 equal copies would have cost 20 times the bytes | `TestGatewayPassesOnOnlyCertifiedEntries` |
| A checkpoint was passed on with any entries and padding | `TestCheckpointIsPassedOnWithoutUnverifiedFields` |
| While all validators took 3 s to answer, no read ever ended: each answer had been given up after 2 s. A slow source also stayed the first | `TestValidatorThatAnswersSlowlyIsNotAskedFirstAgain` |
| A query for 1,024 proofs was priced like one read, on any number of cores | `TestProofsBeyondTheQuotaAreBuiltAsBulkResponses` |

4,500 schedules with members or standbys then had 4 failures (seeds 499 twice, 604 and 2094), all with one cause that needs no light gateway. A validator that
joins with a stale genesis file, while another is down, waits 5 s for later epochs. The simulator's bound allowed that wait only to
founders. The wait is a safety rule, so the bound changed, and another model checked that. Those seeds and a sweep of 4,000 schedules then passed.

## Processor time

Each validator's report of an event or a deadline caused an update, and each waiting workstation counted the quorum again. Now only
the report that completes f+1 does. These are shares of the gateways' profiles, one run each; the totals moved by −12 to +16% with the machine's load.

| Updates and message handling | Before | After |
|---|---|---|
| `members`, 7 validators | 15.3% | 13.7% |
| 60 validators, members of 40, 20,000 parameters | 24.1% | 17.5% |

The latter gateway takes about 0.45 core-seconds a round in all. Checkpoint signatures, a suspect, take under 2%. Socket writes take 20%,
to n peers as at a validator. In `members`, handshakes take 5%, because the connection for answers ends after 5 idle seconds; that is its only test of liveness, so it stays.

## Open

- A faulty workstation can keep its own hospital's gateway querying, on 8 connections.
- `light/session.go` still repeats about 40 lines of `node/session.go`.
