# A fixed working set, and a spool for the other updates

## Problem

A gateway held one buffer for each upload until its batch was finalized: 5.5 GB for a hospital of 240, and 16 GB for 40
updates of 100,000,000 parameters. Guests added theirs. The heap's limit followed the live data and knew nothing of a
container, and an idle validator kept 1 GB. The simulator's models are tiny and the promise check looks at records, so
neither sees memory.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which updates are spooled | Those beyond a working set of 1 GB, which holds a hospital of 40 | All: a fresh page of the page cache costs more than masking it ([garbage-collection.md](garbage-collection.md)), on the main job's critical path |
| How | Each chunk of 64 KiB goes straight to the file | A pool of whole buffers: stalled uploads would hold it, which needs eviction, and one buffer can be 400 MB |
| Running sum | A worker adds each complete file at once. A rebuilt batch subtracts the members that left | Reading all files at sealing: 7 GB from a disk of 500 MB/s exceed the grace period. Adding chunks as they arrive: uploads in progress would be partly in the sealed sum |
| Closing files | The event loop closes those that no member, batch or running sum needs | Finalizers: the collector rarely runs. Reference counts: one mistake closes a file in use |
| A workstation's repeated upload | Stays out of the running sum | The sum keeps the files of its terms, so one workstation could fill the disk |
| Full or corrupt disk | `unavailable`, with space left for the store and a CRC-32C for each chunk | Without the checksum the fingerprints still prevent a wrong sum, but blame the workstation |
| Own uploads at once | 64, each counted for 1 s at most | No limit: with 382 at once on a loaded machine, 2 workstations missed heartbeats for 3 s. A fixed limit: 400 workstations at 10 Mbit/s each would need 112 s, not 16 s |
| Idle memory | Returned after 30 s with under 128 MiB of allocation | Faulting it in again at a check-in would hold it through minutes of training. A round after a pause now pays the page faults |

The alternatives were rejected by calculation, apart from "no limit".
