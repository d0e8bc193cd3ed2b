# The agent with a large model

## Problem

At 100 million parameters, an agent of 1aee754 took 34 core-s and 2.5 GB for a round, and 19 s from the end of training to the receipt. The targets were 6 core-s and 1.3 GB.
Models above 200 million were refused, although RETFound has 303 million.

## Roofline

For 400 MB on one core: SHA-256 of the model 0.31 s, TLS both ways 0.18, four copies through sockets 0.3, encoding 0.43, BLAKE3 0.13, the fingerprint 0.18, and 4 masks 0.1. That is 1.6 s, and 60 masks add 0.6 to 1.3 s.
The model, the trained file and the masked update need 1,200 MB.

Deleting the noise had already met both targets. In the profile of 9b80733 with more digits, the model's SHA-256 had 13%, and no other function of the agent over 6%.

## Figures

`make measure-training` with the socket, 3 neighbors, and a machine whose load average was 200 to 670 on 32 cores. Each figure is the mean of a run's 2 to 4 rounds. The wall times say little.

| Version | Agent, core-s | Python, core-s | Peak, MB | Training's end to receipt, s |
|---|---|---|---|---|
| 9b80733 | 2.0, 2.1 | 0.7, 0.9 | 1,249 | 5.8, 3.1 |
| Several cores for masks and fingerprints | 2.5 | 0.9 | 1,249 | 4.3 |
| **Freed buffers are returned** | 3.6, 3.5, 3.1, 3.1 | 1.0, 0.9, 0.8, 0.9 | 1,249 | 5.7, 3.6, 3.4, 3.3 |
| The same with `update_bits=15` | 3.3 | 0.9 | 1,267 | 2.2 |
| The same with a command, 31 bits | 3.8 | 2.0 | 1,248 | 3.8 |

So these changes have not measurably shortened the time to the receipt; only packing has. At 50 million it divides into 0.1 s to read the file, 0.17 to encode, 0.55 to upload, 0.2 until the commitment, 0.08 to countersign, and 0.45 or more for the dispersal and the ledger.

The tool's first figures were wrong: its model of zeros repeated a round, which shifted its clock by one round and gave a receipt after 0.000 s.

## Changes

**Masks and fingerprints on several cores.** Masking and hashing for 60 neighbors took 0.72 and 0.83 s on one thread. In two moments with idle cores it took 0.43 s on four, and 0.35 s on eight. With all cores busy, two threads took a fifth longer than one
and up to twice the processor time, because each step waits for its slowest chunk. A workstation is normally idle after training, so the change stays, for updates of 8 million elements or more. The fingerprint's gain was not measured alone.

**Returning freed buffers.** At 303 million, two of four agents peaked at 4.93 GB instead of 3.72. The likely cause is that a freed buffer was a few pages too short for the next one, and stayed resident. With `debug.FreeOSMemory` all four had 3.73 GB,
and the trainer gets two model sizes while it runs. The page faults cost 1 core-s at 100 million, so small models keep the plain collection.

| Rejected | Reason |
|---|---|
| A memory limit in the Go runtime | Any underestimate makes the collector run throughout the upload |
| Computing the masks during training | The encoder needs the buffer first, so they would take a fourth |
| Python reads into a NumPy array, for its huge pages | 0.34 to 0.81 core-s, against 0.33 to 0.39 for `bytes` |

## 303 million parameters

A frame holds 2 GiB, so the limits are now 400 million elements and 2 GB of tensors. FedAdam's state is larger, but travels in pieces. Validators check a manifest before they order it, so no old block depends on the former limit.
`fedledger demo --model` ran two rounds of 300 F32 tensors with four validators, four agents and `GOGC=10`, once for each optimizer. The trainers ran one at a time.

| Optimizer | Round, s | Validator, GB | Agent, GB | Disk of all, GB | Largest change; its distance from NumPy's formula |
|---|---|---|---|---|---|
| FedAvg | 83, 53 | 6.9 to 8.5 | 3.7 to 4.9 | 35 | 1.9·10⁻³; 8·10⁻⁶ |
| FedAdam, with buffers returned | 93, 77 | 8.9 to 9.3 | 3.7 | 47 | 2.1·10⁻⁴; 1·10⁻⁶ |

Not tried at that size: two mask layers, a restart, a member, a backup, and anything above 303 million.
