# A model's trial of the connectivity rule, tied models, and commands' values and outputs

## The connectivity rule

**Bug: f hospitals could force an abort on the members' ring.** Paths end only in a hospital's largest group, but smaller groups could be among the first f+1 joined ones.
Fewer than f+1 ends then existed, and the first group that needed paths aborted the round. The author's cases had no ring with split hospitals.
Largest groups now join first. The order is irrelevant to the proof. `TestSplitHospitalsCannotForceAnAbort` failed before.

| Aborts of rounds that pass the neighbor rule | Before | After |
|---|---|---|
| 60 validators and 8 members; f hospitals credit every ninth workstation of their internal ring | 64 of 200 | 0 |
| The same with 148 validators and 12 members | 139 of 200 | 0 |
| No attack: 68 × 40, of which 19 hospitals lose 90% of their workstations | 69 of 300 | 0 |
| Random sizes, 4 to 60 validators, up to 200 members, up to 60% dropouts, up to 40% failed sites | 3 of 25,674 | 0 |

**No counterexample to the proof.** In 150,000 rounds on sparse rings of 5 to 9 unequal hospitals, with f from 1 to 4, no f hospitals split any of the 63,042 accepted ones.
`hasDisjointPaths` equaled an exhaustive search for cuts on 200,000 arbitrary graphs.

**Cost.** With 61,000 to 65,000 workstations in up to 3,425 groups, one check took 30 to 270 ms of CPU time on a loaded machine before the fix, and the neighbor rule 25 to 290 ms.

**Real processes,** before the fix, three rounds each, all published and passed the independent check of the output: 7 hospitals of 1 to 150 workstations with 18% dropouts and a killed validator;
two mask layers with 30% dropouts and `investigation_interval=1`; 4 validators and 80 members with 30% dropouts.

## Tied models and the exchange directory

A tied PyTorch network was trained on four validators through a proposal, a rollback, exports, and a backup and restore. One trainer used the Python package of protocol 4,
and two agents ran as another user on root's volumes. Every update was credited, and the exports after the rollback and the restore were identical.

| Bug | Fix |
|---|---|
| Exports and `save_model` omitted tied tensors, so `load_state_dict(load_file(...))`, as in the study example, failed | They have every tensor up to the size limit. Storage and transfers keep one |
| The manual said that `safetensors.torch.load_model` reads both forms. It refuses the one with every tensor | The sentence is deleted |
| With a command and an unwritable `exchange/`, the agent started and failed in each round | It refuses to start |

An export with every tensor cannot also hash to the digest. In the canonical form of format 4 it would also get another digest when proposed, which would break the recovery of a lost model.
The key `fedledger.digest` makes it non-canonical, so `inspect` and `propose` give the ledger's digest. Storing every tensor up to the limit would break nothing, but keeps the copies in each download.

## Values and outputs

| Bug | Fix |
|---|---|
| A key that is no curve point, as about half of all mistyped keys without a checksum are, was signed into the ledger | `ParsePublicKey` refuses it |
| Another validator's address passed in another spelling, such as `[::ffff:10.0.0.1]:7400` | IP addresses are compared by value |
| `genesis export /dev/stdout` into a pipe read that pipe and hung. An empty file, as from `mktemp`, was refused | Only a regular file with content is compared |

No fault showed in 12 commands that write, with refused `chmod`, `chown`, `flock` and links, or in 87 re-saved forms of `config.toml` and a workstation list.
Extreme settings within their ranges, such as timeouts of 100 ms, are still accepted, because tests use them and a quorum must approve them.
