# The connectivity rule

**Problem.** The neighbor rule gave each credited workstation neighbors in m hospitals, so f hospitals could not isolate one.
They could still cut a small dense set out of the honest graph by delaying its other honest neighbors, and unmask its sum.
`TestCoalitionCannotUnmaskAPartOfTheSum` does that under protocol 4, with 2 workstations at 4 × 600 and 7 × 100, 3 at 13 × 100 and 4 at 25 × 40.
The manual promised 410. Under differential privacy, such a part would carry only its own share of the noise.

**Requirement.** A round releases nothing unless the credited graph stays connected without any f hospitals.

| Option | Result |
|---|---|
| Try every set of f hospitals | 2·10¹⁵ sets at 60 validators. It is the tests' reference for 7 and 14 hospitals |
| Vertex connectivity of the workstations | Wrong: one hospital removes many vertices |
| Edges within each hospital, a clique of f+1 groups, then groups that are adjacent to f+1 joined hospitals | Sound. On the members' ring a hospital has only 30 neighbors on the joined side, and needs 20. With 30% of the sites failing, a window of 30 has fewer with probability 0.27 (derived), so a ring of 600 practically always gets stuck |
| The same with a larger degree of the ring | Up to twice the masks in every round, for a rare case |
| The same, with f+1 hospital-disjoint paths wherever edges do not suffice | Chosen |

**Rule.** A *group* is a maximal set of one hospital's credited workstations that internal edges connect. The invariant is that the joined groups stay
connected to each other without any f hospitals. Each hospital's largest group precedes the other groups that case 1 does not yet admit,
and otherwise the group with the most adjacent joined hospitals is next. It joins if

1. it is adjacent to joined groups of f+1 hospitals; or
2. joined groups span f+1 hospitals, and f+1 paths through distinct hospitals lead to them; or
3. they span fewer, and it is adjacent to each, or has f+1 such paths to the neighbors of each.

In each case one edge or path survives any f hospitals. Otherwise the round aborts. Case 3 replaces the search for a clique, which a thinned ring may lack.
Paths use only each hospital's largest group, since disjointness by hospital is otherwise no flow problem.
With one group in each hospital this is Even's test of vertex connectivity, and exact.

f hospitals cannot force an abort while the honest workstations are credited: each honest hospital is then one group, the largest groups stay connected
without any f, and any other group is adjacent to at least f+1 honest ones. The first version lacked the precedence of largest groups, and
[f hospitals could](trial-of-connectivity-models-and-outputs.md).

**Measured.**

| Check | Result |
|---|---|
| 3,000 sparse rounds of 7 × 60, against the removal of every 2 hospitals | 971 disconnected, and all abort. Of 2,029 connected, 1 aborts although it passes the neighbor rule |
| 1,500 rounds on rings of 14 whole hospitals, with f from 1 to 4 | Equal to the reference in each |
| 30 rounds each of 11 kinds of ordinary failure, among them 30% of 120, 600 and 1,024 hospitals failing after the roster | No abort |
| One check at 60 × 40; 600 × 40; 1,024 × 4 with 30% failed | 1.9; 22; 22 ms, about as long as the neighbor rule. It runs at the roster and at the close |

**Cost.** 16 more masks for each workstation: 75 instead of 59 at 60 × 40. The unmasking of each dropout grows alike.

The neighbor rule stays. It makes the total span m+1 hospitals, and protects a single update against up to m−1 colluding ones.
