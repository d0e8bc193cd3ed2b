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
