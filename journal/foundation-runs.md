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
