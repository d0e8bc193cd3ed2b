# The neighbor graph and the cost of unmasking

Figures are single-threaded on a shared AMD EPYC virtual machine, the range of three alternating runs of
`go test -run '^$' -bench . -cpu 1 ./internal/secagg/mask`.

## The graph

Every workstation needs neighbors in every other hospital, whatever the sizes, and must find its own without building
the whole graph. For each pair of hospitals we shuffle both and join member i of the larger (size L) to d consecutive
members of the smaller (size S), starting at ⌊i·S/L⌋, where d = min(⌈48/(H−1)⌉, S). Degrees within a hospital differ by
at most one.

The first idea was to number the edges and join member ⌊e/d⌋ to member e mod S. It is as balanced, but when d divides S
it splits the pair into disconnected blocks of d members. Overlapping windows avoid that for d ≥ 2 at the same cost.

The edges depend on the round and the roster digest, so every validator judges isolation alike. The seeds also depend
on the model digest. The shuffle is our own five lines over ChaCha8, because the protocol must not change with the
algorithm of `rand.Shuffle`.

`FindIsolated` runs on a validator's event loop. The first version hashed a CBOR value for each of the 1,770 pairs and
divided twice for each edge. Writing the two hospital IDs into one seed and stepping a remainder gave, together (they
were not timed separately):

| Roster | Before | After |
|---|---|---|
| 60 × 40 | 4.9-7.3 ms | 1.8-2.5 ms |
| 2 × 840 and 58 × 12 | 4.2-7.6 ms | 2.0-2.9 ms |
| 60 × 167 | 10-17 ms | 8-11 ms |

## How often the isolation rule aborts

`TestAbortProbability` computes a union bound for 60 × 40 workstations and m = 24, and samples the real graph.

| Dark hospitals | Dropouts | Bound | Aborts in 100 trials |
|---|---|---|---|
| 19 | 5% | 3.5·10⁻⁹ | 0 |
| 0 | 25% | 9.2·10⁻⁶ | 0 |
| 19 | 18% | 0.37 | 25 |

The third row checks the formula where aborts are frequent enough to count. The bound assumes independent dropouts. An
adversary that chooses which honest workstations drop out can force an abort, but not a disclosure.

## Unmasking

At 5% dropouts each validator computes 6,400 Diffie-Hellman values from published keys, 23-29 core-seconds a round with
the library's constant-time multiplication.

Wrong guess: the library's variable-time multiplication would help. It took 56 µs against 61 µs, since both do about
253 doublings. But the doublings depend on the point only, and a credited member has about three dropped neighbors. So
we group the work by credited member, double its public key once, and get each product from about 51 additions (Yao's
method on a width-5 non-adjacent form). A property test compares it with the library.

| `ListUnmaskTerms` | Terms | Library multiplication | Shared doublings |
|---|---|---|---|
| 60 × 40, 1% dropouts | 3,666 | 82-104 ms | 79-115 ms |
| 60 × 40, 5% | 8,700 | 390-484 ms | 251-334 ms |
| 60 × 40, 25% | 27,700 | 1,395-1,761 ms | 576-846 ms |
| Skewed, 5% | 12,728 | 552-635 ms | 363-453 ms |

The last column includes the 3 ms gained in the graph walk. With one product a point there is no gain, and up to 11%
loss, which does not justify a second code path. What remains is mostly the 253 doublings of each point, done with the
general addition because the ristretto255 package has no doubling (130 against 199 ns in the underlying library).

`ListMaskTerms` uses a secret key, so it keeps the constant-time multiplication: 3.8-5.2 ms for 59 neighbors, and
6.0-8.5 ms on average in the skewed roster. Both functions check each mask key against the roster, for one base
multiplication, because a wrong key would otherwise corrupt the aggregate silently.

## A ring by size

Two adjacent hospitals have as many edges as the larger one has members, so a random ring of uneven hospitals wastes edges. Privacy and the
abort rule hold for every order. The ring therefore sorts the hospitals by their size on the roster, along both of its halves, and the seed only breaks ties.

| `six-hundred` | Mean degree | Largest degree |
|---|---|---|
| Random order | 82.2 | 787 |
| By size | 64.9 | 164 |

That is 21% fewer masks for the workstations and 17% fewer for the validators. The price lies beyond the fault limit: a hospital
chooses its position by its size, so 37 faulty ones can surround another and abort each round, where a random order needed hundreds.
Likewise 24 of them, with control over who drops out, could be all of its credited neighbors. Small hospitals that fail together are also adjacent now.
