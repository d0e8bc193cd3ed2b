# Member hospitals

## Problem

Every hospital was a validator, so masks, shares and messages grew with the square of their number, and checkpoints capped it at 148.
A member has only a [light gateway](light-gateway.md). Any number of members may be faulty, so none may have a validator's share of anything.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Membership | One list, with the validators first. Indexes and the encoding without members stay the same | A second list: every lookup of a hospital would have two cases |
| Ledger quota | Follows the member's workstation quota, with a second one for enrollments | A standby's 2 MiB each: 2 GiB a round for 1,000 members |
| A full block | Validators first, then members by the part of their quota that they have spent | Order of arrival: a model review calculated 220 MB ahead of an honest payload, for 540 members with standbys |
| A hospital's own action | Validated on that hospital's part of the membership | Validating all of it: the cost of each action would follow the consortium |
| Processor time | Small fixed shares and one pool, of a quarter of a core each | Only a pool: faulty members would spend it |
| Shards of unordered batches | One for each member and 256 more in memory; the rest on disk | Refusing them: faulty members would cost honest ones their credit |
| Failover | Only to the own standby | Slots at other gateways: faulty members would take them all |

## Measurements

One run each, on one shared machine of 32 cores, with 10 validators, 10 workstations for each hospital and 2,000 parameters.

| Hospitals | The busiest validator's core-ms for each workstation, by round | Mean |
|---|---|---|
| 60 | 1.63, 1.63, 0.82 | 1.36 |
| 150 | 1.66, 1.41, 1.31 | 1.46 |
| 300, overloaded and with the profiler | 2.04, 2.01, 1.77, 1.88 | 1.93 |

## What failed

- 1,000 gateways on that machine did not become ready. At 300, each took 187 MB against 56 MB at 150, because it reserved
  memory for every workstation of the consortium. It now reserves that for its own.
- `doctor` counted members as validators, and told a member to admit incoming connections. The guide's test had checked only its exit status.
- The runner exhausted 20,000 descriptors at 100 validators and 10,000 workstations. It now divides the hospitals among processes.
- The simulator found an older bug: the commits of the other validators postponed the retransmission of lost recovery requests, so a flood kept a validator unready.
