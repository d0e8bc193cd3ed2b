# `foundation` at full size

## Question

Do the memory, the disks and the timeouts hold at 100 million parameters with 120 hospitals, and what is `cycle_s` there?
One machine cannot answer that: the updates alone are 200 GB, or 100 GB packed. It cannot time a scaled copy either while it is shared.
With a fiftieth of the model and a tenth of the rates, the 120 processes used 630 to 1,010 core-seconds a round, of which the masks need about 10,
and the same copy gave a `round_s` of 118 to 291 s at load averages of 540 to 930.

## Machines

The smallest set on which no two validators share a link or memory: one machine of 6 cores for each validator and its workstations,
and 18 of 8 cores for the 89 members. A member dials every validator through its own link's emulation, so both of its directions are limited exactly.
The runner limits a validator's downlink only for each sending machine, so the network also caps each validator's machine at its rate.

The machines were virtual, at MTU 60,000, and contended: the worst lost 263 and 650 core-seconds of a run to the hypervisor.

## First runs

758f02da, with a copy of the scenario that has one round, the three kills in that round, and no dropouts, so that nothing waits for a deadline.
One run each. Both passed the independent check and credited all 500 workstations.

| | `update_bits=15` | Default |
|---|---|---|
| Check-in + ingest + close, s | 0.5 + 69.3 + 8.2 | 3.7 + 144.8 + 10.5 |
| `model_download_s` | 37.7 | 39.9 |
| **`cycle_s`** | **115.6** | **198.9** |
| Last receipt at 30; 50; 100 Mbit/s, s | 69; 63; 63 | 145; 120; 129 |
| Batches | 123 | 122 |
| `value_bits` | 5 | 6 |
| Validator: memory, GB; disk, GB; core-seconds | 2.2; 3.3; 81 | 4.3; 5.4; 155 |
| Member's gateway: memory, GB | 1.7 | 2.8 |

- The ingest is bound twice. A 30 Mbit/s member needs 59 and 119 s at 90% of its link, after it has masked and summed. The 300 Mbit/s validators need 66 and 132 s for all shards.
- **The download is shorter than a real one.** The scenario's values have 5 or 6 bits, so their sum needs about 10 bits a parameter. Real aggregates need about 13, which would add about 12 s.
- A member's 2.8 GB were its reserve of six vectors. It now reserves five.

## The whole scenario

a113fb96, with both rounds and the deadline of 480 s, on a new set of machines. One run each; the only change in the first is the setting. Both passed the independent check, and credited all 990 updates.
The worst machine lost 234 to 539 core-seconds of a round to the hypervisor.

| | `update_bits=15` | Default |
|---|---|---|
| Round 1: check-in + ingest + close, s | 1.4 + 64.5 + 7.8 | 1.4 + 127.4 + 10.3 |
| Round 2, with three kills and 10 dropouts | 0.9 + 68.1 + 5.4 | 1.0 + 132.4 + 6.3 |
| `model_download_s` | 39.2 | 39.8 |
| **`cycle_s`** | **113.5** | **179.4** |
| Batches | 120; 116 | 120; 117 |
| Validator: memory, GB; disk, GB; core-seconds | 2.2; 3.5; 96 | 4.3; 5.6; 150 |
| Member's gateway: memory, GB | 2.0 | 2.8 |

- The ingest is 15 and 11% above the slowest member's time on its link.
- The dropouts make round 2 wait for its deadline, so its sum is decoded in idle time. The first runs show the close without that.
- A member still uses 2.8 GB with a reserve of five vectors, so the guess above was at best half of the cause.

## `foundation-tenth` on one machine

It now fits with the default heap settings, because a process's reserve shrinks with its link below 100 Mbit/s. A copy with one round, the three kills and no dropouts
took 75 GB at a113fb96. Its `cycle_s` was 184.6 s (1.9 + 130.8 + 8.6 + 43.3) with default settings, in one run on an otherwise nearly idle machine. It passed the independent check.
