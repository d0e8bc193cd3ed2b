# Model review of the norm test and investigations, before they were built

## Problem

One workstation could add any vector to a round. The first design had a norm limit, a sketch test of the aggregate, and
investigations in which each workstation proves its own norm. Only the proof's cost had been measured. A model that had
not written the design attacked it on paper, and ran the prototype of the proof.

The proof's algebra held. The protocol around it did not.

| # | Finding | Decision |
|---|---|---|
| 1 | A validator that lies about who was credited gets a sketch under masks that it knows. One that invents a wrong edge for each neighbor collects every Diffie-Hellman value and unmasks the update | The result entry certifies the seed, the roster and the credited set. A workstation refutes only an edge that its neighbor signed |
| 2 | A point of order 2 added to a Diffie-Hellman value passes the DLEQ proof in 2 tries and frames the neighbor | Every point stands for 8 times itself. A refutation judges both ends |
| 3 | A revoked identity key could sign a false answer for its honest hospital, and a rotated one could not answer | The mask key signs the answer |
| 4 | If an answer must match or refute every earlier edge, faulty neighbors invalidate it one after another. They can also demand 45,000 recomputations | An answer is always recorded, and its disputes are then fixed. Each recomputation convicts a new hospital |
| 5 | With short rounds, 60 rounds are skipped before the first verdict, so the bound of 4f is false | Round r+2 gets no roster until skipped round r has its verdicts |
| 6 | After the result, a change of validators or 19 silent liars can leave too few holders of the shards to compute the hospitals' sketches. Nobody is then blamed | Those sketches are part of the result vote. They cost time inside an investigated round, and no shard outlives its round |
| 7 | "2f+1 of q notices carry a value" lets two hospitals freeze the limit | The limit moves to the (f+1)-th largest or smallest value |
| 8 | Lost disks give each hospital three permanent strikes in about 9 days, and a flipped bit in the stored update convicts it | Strikes of sampled rounds expire. The stored update has a checksum |
| 9 | An aggregate above its budget is impossible for honest members, yet it was only scaled | It is investigated too |
| 10 | The only workstation of a hospital has 2,360 neighbors | Limits follow the degree |
| 11 | A coalition can let exactly the sampled rounds fail, if one honest validator too many is down | The next published round is investigated |
| 12 | Rounding slack raises the budget with the roster; at 6.5·2²⁶ uniform garbage passes | `sketch.MaxBudget`, and a scale that follows the roster |
| 13 | The prototype panicked on wrong lengths, bound no context, branched on secrets, leaked the norm through a failing proof, and hid only to 2⁻⁵⁶ | Package `normproof` was written anew, with a test for each that a test can show |

## The group

ristretto255 would give unique encodings, but the release of its Go package that we evaluated is of 2019. The proof uses
`filippo.io/edwards25519`, as the share escrow does, and multiplies each verification equation by the cofactor.

## The proof's cost

`BenchmarkProof`, 59 edges, one core of a 32-core machine at load average 20 to 86, one run each.

| Version | Bytes | Create | Verify | One edge commitment |
|---|---|---|---|---|
| The challenge in the proof, as in the prototype | 6,496 | 18 ms | 7.0 ms | 1.7 ms |
| The three nonce commitments in the proof | 6,560 | 16 ms | 6.1 ms alone, 1.1 ms in a batch of 38 | |
| Commitments that skip the 222 zero bits of a field element | | | | 0.62 ms |

At 7 ms, 2,280 proofs would take 16 of a validator's 30 core-seconds. 64 more bytes let a hospital's proofs share one
multiplication by the 266 generators.
