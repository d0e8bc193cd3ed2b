# The standby gateway

When a validator failed, its hospital sent 760 MB of uploads over the wide-area link, and behind a firewall it earned nothing.
No check failed, because credit behind a faulty validator was not promised.

## How it follows the ledger

| Option | Verdict |
|---|---|
| A proxy that forwards each query to a remote validator | Not built. It needs a second implementation of every operation, and cannot verify the progress that sealing depends on |
| Validators push proposals and payloads to all standbys | Not built. It doubles the payload bytes on every link, and a faulty leader can leave standbys out |
| Package `node` with fewer roles. Heartbeats announce each block, and the existing fetcher gets it | Chosen. It costs up to two round trips a step, and no wide-area payload bytes while the own validator runs |

## A key that changes within an epoch

The ledger verified payloads with the keys of the epoch. An epoch for each enrollment would let one hospital outdate all
receipts. So a standby's payload is verified with the key of the payload's round. One of a later round waits unverified. One of
an ended round gets a vote without a signature check, because it has no effect. A hospital without a standby has the zero key,
for which ZIP-215 accepts the zero signature, so that case is refused explicitly.

## When a workstation switches

The silence timeout of 3 s does not fit a target of 3 s above a healthy round. A shorter timeout would end attempts under load.
So a missed heartbeat only starts a second attempt, inside the hospital and after a successful probe. It never shortens the way
to another hospital.

"Prefer the gateway that last worked" has two faults. A validator that disperses a wrong batch still sends the receipt of the
standby's batch, usually first; the workstation now compares the receipt's signature. And workstations never returned, so the
validator's norm level would expire; they now start with it in every 8th round.

## Measurements

13 machines of 4 cores, 20 workstations each, 5,000,000 parameters, 1 Gbit/s, 40 ms, MTU 60,000, before bulk data was paced.
Four validators fail 0.5 s after the first roster. One run each, with nobody uncredited.

| Fault | `round_s`, rounds 1 and 2 | `ingest_s` | `model_download_s` | `standby_model_s` |
|---|---|---|---|---|
| Silent, no standby | 12.7, 10.0 | 11.2, 7.7 | 13.7 | |
| Silent | 4.3, 4.0 | 2.8, 2.2 | 0.8 | 1.6, 0.8 |
| Liars | 6.6, 3.6 | 5.1, 1.9 | 0.6 | 5.2, 4.9 |
| Silent, 6 to 120 workstations, four sites at 100 Mbit/s and 150 ms | 18.1, 16.4 | 11.2, 10.7 | 2.5 | 8.5, 2.2 |

Another run with liars had `ingest_s` 4.2, and `round_s` 15.7 because its check-in took 10 s, apparently as its machines
started 10 s apart. In these runs a batch was repeated after twice the median, which also doubles the delay of a view change.
The factor is now 1.5; its gain is not measured. A validator that withholds the model costs its standby one fetch timeout, 4.2 s,
in each round. A slow site can disperse its first batch twice, since it has no previous batch to compare with.

## What the simulator found

- Two panics where a gateway's index selected a committee key: in repair, and in the budget for verifying answers.
- A standby that heard the validators but could not send kept its workstations, and cost 6 of 12 receipts. It now refuses them
  after 5 s without an announced block.
