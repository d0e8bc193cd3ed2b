# The aggregate in place of the model

## Problem

After each round, every hospital downloaded the whole model, M, in one message from one validator. At 100 million parameters that is 119 s on 30 Mbit/s, as long as the upload.
A broken connection started over, and a wrong byte showed only in the final digest, so each lying source cost a whole transfer.
The model is the previous one plus the aggregate, whose integers have about 14 significant bits of 32, or 10 with `update_bits=15`.

## Who knows how to apply it

Applying needs the round's encoding, credited weight, norm test and optimizer. They follow from a roster and from credits that a gateway never sees.

| Option | Verdict |
|---|---|
| The source sends them, and the digest decides | Untrusted values reach code that assumes a valid roster, and a validator that joined by snapshot does not have them |
| **The opening certifies the last 4 steps** | Chosen. One path serves gateways, workstations and lagging validators |

A step has the aggregate's norm, which gives its packed size within 0.4 bits a value. So the choice between the model and a chain of aggregates needs no request. It counts only what a begun download still lacks.
A gateway without the optimizer's state takes the model first, and then the state. A workstation never takes it.

## The code

| Code | Bits a value at deviation 2,000 |
|---|---|
| Entropy | 13.01 |
| One width for each 256 values | About 14, derived |
| **Rice, with a parameter for each 256 values** | 13.13 |

Remainders and quotients are separate streams, so the decoder finds the quotients by counting trailing zeros. One loop for both took 6.5 to 6.9 ns a value to encode and 3.7 to 4.5 to decode.
Separate loops take 3.4 to 5.2 and 2.6 to 3.9 (three alternating runs, load 250 on 32 cores). Validators store the packed pieces, so they encode once for all gateways and write less.

## Pieces

| Verification | Verdict |
|---|---|
| Only the final digest | After a change of source nobody can be blamed, and a liar costs a transfer. Kept for workstations, which ask one gateway at a time |
| A certified root of the pieces | Freezes the code into the ledger, and covers no proposed model |
| **An index that f+1 validators send** | Chosen. It costs one round trip. With fewer holders, the best-supported index is tried, and the digest decides |

Six pieces are in flight, each from another validator. Sources are sorted by their position in the gateway's own order, divided by their approved rate.

## Results

`model_download_s` of a member on 3 Mbit/s with 2 million parameters, which is a tenth of the rate and a fiftieth of the size of `foundation`. The machine was shared, with the load in brackets.

| Version | 20 hospitals | 9 hospitals |
|---|---|---|
| Whole model | 20.5 s | 20.6 (452), 20.6 (586), 20.5 s (266) |
| Aggregate in pieces | 12.2 (1,586), 12.9 s (633) | 12.5 s (688) |
| And the two fixes below | | 9.7 (255), 9.3 (249), 9.2 s (383), alternating with the first row |

The first version was 3 s above the link's time. I suspected the rate estimator, but a trace showed a full link and two pieces that came only at the end.
A gateway allows each request one answer's bytes. A late index had used up the allowance of the piece that was requested next, so the gateway closed that connection.
And no request times out while the downlink is full, so the lost pieces waited for all others. A piece that 18 have overtaken now gets a second source.

A member with FedAdam at 100 million parameters peaked at 2.56 GB in one run, because it applies the step in place to a private copy.

## Not built

- **Applying while pieces arrive.** Pieces are verified, decoded and hashed on arrival, and the previous model is read meanwhile. Applying and hashing the result then take 0.31 to 0.43 s at 100 million on two cores.
  That is 1% of the download, and streaming would have to follow the low digits at the aggregate's end and the file's order of tensors.
- **Starting before the result is certified** would save the time of the votes, but serve a sum before the ledger has recorded it.
- **Resuming after a restart.** Pieces stay in memory.

## Kept tensors

A 1 MB adapter on a frozen 100 MB base took 97 MiB of each validator's disk a round. A model's blob now refers to one blob of all its kept tensors, named by their hash, and a round takes 1.5 MB.
One blob for each tensor would also share a partly replaced base, but needs thousands of files and syncs. The compact form starts with the artifact's own SHA-256, which no content can, so earlier blobs need no migration.

Incremental backups share that blob. The first trial on real processes still gave archives of 107 MB, because each held the first model as a file of the configuration. That is now shared too.
Each archive still has its own copy of the other retained models; sharing those would need a deletion of unreferenced copies without decrypting the archives.
