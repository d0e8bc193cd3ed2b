# Share escrow: what verifiable sharing costs

## Problem

A round of 2,400 workstations and 60 validators has 144,000 encrypted share pairs, and each is checked against 40
Feldman commitments. The first benchmarks, multiplied by the call counts, gave about 130 core-seconds of public-key work
for one round. With a small model on one 32-core machine, that is most of the round.

All figures are single-threaded on a shared AMD EPYC virtual machine with Go 1.26. Its speed varied by up to 1.8 times
between runs (the same `OpenShares` code took 244 to 436 µs an entry). Alternating whole benchmark binaries could not
resolve a 5% change, so the small comparisons alternate the variants inside one process, every 40 entries, three runs.

## Result

`go test -run '^$' -bench . -cpu 1 ./internal/secagg/escrow ./internal/secagg/mask`, range of three runs:

| Function | One call | Calls in a round | Core-seconds (product, not a measured round) |
|---|---|---|---|
| `NewDeal` | 5.4-7.1 ms | 2,400 | 13-17 |
| `OpenShares`, 2,400 entries in groups of 40 | 0.78-1.02 s | 60 | 47-61 |
| `RecoverSecrets`, 2,400 targets | 37-56 ms | 60 | 2-3 |
| `ListMaskTerms` | 3.8-5.2 ms | 2,400 | 9-12 |
| `ListUnmaskTerms`, 5% dropouts | 251-334 ms | 60 | 15-20 |

One entry of `OpenShares` is 54% point decoding (40 square roots), 19% HPKE, 17% polynomial evaluation and 10% the rest.
So it is within about 10% of the cost of its library primitives, and a large gain needs another format or library.

## Options

| Change | Before | After | Decision |
|---|---|---|---|
| Horner's rule with the small validator index, against a multi-scalar multiplication by its powers | 307-331 µs an entry | 67-74 µs | Kept |
| HPKE on P-256, against X25519: seal | 143-153 µs | 99-106 µs | Kept, for 33 more bytes a ciphertext |
| The same: open | 71-79 µs | 80-85 µs | (one seal and one open together gain 17%) |
| One random linear combination for 32 entries, against two base multiplications each | 253-325 µs an entry | 244-306 µs | Kept, 4-6% |
| The same check alone, two secrets, in batches of 20 | 23-31 µs | 15-19 µs | Also used in recovery |
| Uncompressed commitments: a curve equation check, against a square root (primitives only) | 220-236 µs an entry | 11-12 µs | Rejected |
| `curve25519-voi` (AVX2): decode; add; base multiplication; multiplication; scalar product | 5.8 µs; 0.26 µs; 20 µs; 62 µs; 33 ns | 4.8 µs; 0.24 µs; 9 µs; 39 µs; 193 ns | Rejected |

- **Wrong guess: batching would be the main gain.** It cannot share decoding or evaluation between workstations, only
  the last two multiplications. The first two comparisons showed no gain at all; a run with a warm-up pass showed 4-6%.
- **Wrong guess: P-256 wins both ways.** The first run, not alternated, had it opening faster too (58 against 69 µs).
  Its real advantage is ephemeral key generation.
- **Uncompressed commitments** would halve `OpenShares`, about 0.8 s of a round on one machine. They also add 1,280
  bytes for each workstation and validator. A hospital with 840 workstations would send 63 MB more, 5 s at 100 Mbit/s,
  to save each validator half a core-second. We would also have to handle the cofactor ourselves.
- **`curve25519-voi`** is barely faster at decoding and adding, which dominate, and 6 times slower at scalar products.
  Its newest version is from 2023.
- **Considered, not built:** one commitment `a·G + b·H` for both polynomials halves decoding and bytes, and hash-based
  sharing removes the points. With the first, a share of one secret cannot be checked without a proof about the other.
  The second needs a hash for each validator and secret (3,840 bytes) to identify a liar during recovery.

## What an acknowledgement has to exclude

A recovery message uses 32 zero bytes for "I lack this share". A dealer can choose a polynomial with roots at 19 honest
validators. Their shares are then valid and zero, they acknowledge, and in recovery they appear to hold nothing, which
leaves as few as 2 honest shares of the 20 needed. `OpenShares` therefore rejects a zero share. It also rejects an
identity mask key, any undecodable point and any other number of commitments. The HPKE context names the round, the
workstation, the commitments and the validator index, so a copied ciphertext does not open.

## Recovery with liars

Verifying every share would cost about 1 ms a secret. Recovery instead interpolates from 20 senders, reuses the
Lagrange coefficients, checks 32 secrets at once, and verifies single shares only after a mismatch. A liar then moves to
the end of the sender order. That order changes only between windows of targets. A list shared between goroutines would
be simpler, but two liars whose errors cancel could then make completeness depend on scheduling.

| 2,400 targets, 19 liars first in the order | Windows that double without limit | Windows of at most 256 |
|---|---|---|
| No wrong share | 40-50 ms | 37-56 ms |
| Every share wrong | 37-54 ms | 45-59 ms |
| One wrong share each, spread out | 60-87 ms | 67-91 ms |
| Another liar in each target | 55-66 ms | 64-73 ms |
| The same, starting halfway | 409-428 ms | 142-176 ms |
| 19 honest and 19 wrong messages (incomplete) | 2-3 ms | 2-3 ms |
| 19 honest messages; each target has one valid share among the liars | 3.4-4.1 s | 3.7-4.5 s |

With 19 messages in all, the call returns in under 1 µs. Unlimited windows failed on late liars, because every batch of
a long window found the same liars again.

The last row remains slow. It lasts only until a twentieth honest share of each secret is ordered, and it runs in
parallel. Ignoring a proven liar would remove it, but recovery would then fail in cases where 20 valid shares exist.
A caller should run recovery off its event loop, one call at a time, with all the messages ordered so far.

## Second decision: hints, on edwards25519

Decompression stayed the largest cost of a small-model round, 33 of 320 core-seconds, so we reversed the rejection of
uncompressed commitments in a form without its two drawbacks.

- **Only the delivery grows.** The signed and ordered commitments stay compressed. The gateway decompresses each once and
  sends the x coordinates beside them. A validator checks one against the curve equation and the sign bit, and takes the
  square root if that fails, so a hint cannot change a verdict.
- **A large hospital sends none.** Hints stop where they would add 24 MiB to a gateway's egress, at 327 workstations for
  n = 60. For 40 workstations they add 3 MB: 0.24 s at 100 Mbit/s and 0.02 s at 1 Gbit/s, to save each validator 0.5
  core-seconds. On a slow link that is a small loss; we accept it for one code path.
- **The cofactor.** `ristretto255` cannot build an element from coordinates, so commitments moved to the `edwards25519`
  package beneath it. An encoding stands for 8 times its point, and a dealer commits to a coefficient divided by 8. Every
  decoded element then has prime order, and check-in, recovery and Diffie-Hellman agree on a point with torsion. A recovered
  mask key is compared with the roster as an element, not as bytes; otherwise a dropout could stall the round with another
  encoding of its own key.

`BenchmarkOpenShares` fell from 0.78-1.02 s to 0.38 s (one run), which includes that package's dedicated doubling.
[round-cpu.md](round-cpu.md#where-a-round-with-a-small-model-spends-its-cpu) has the effect on a round.
