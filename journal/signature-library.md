# Keeping curve25519-voi

**Problem.** `curve25519-voi` verifies every signature, has had no release since 2023, and held `golang.org/x/crypto` at
0.7. Validators that disagree on one signature fork. Its verdicts had been compared with another library's only once,
outside the repository. The simulator cannot see such a fault, because all its validators run one binary.

CPU time for a batch of 40 signatures by known keys: three alternating runs of 1,000 batches of `BenchmarkVerifyBatch`,
on one core of an AMD EPYC virtual machine at load average 155.

| Option | Milliseconds | Result |
|---|---|---|
| `crypto/ed25519` | Not measured | It has no batches and does not follow ZIP-215, so it could refuse signatures that a stored ledger holds |
| `ed25519consensus` 0.2.0, on the maintained `filippo.io/edwards25519` | 0.99, 1.49, 1.44 | The reference in the test |
| **`curve25519-voi`, with a comparison in each test run** | 0.96, 0.60, 0.84 | Chosen |

The medians differ by a factor of 1.7, but the first pair hardly differs, so the load matters. The profile in
[round-cpu.md](round-cpu.md#where-a-round-with-a-small-model-spends-its-cpu) gave 63 against 43 core-seconds a round.

The pin was only a minimum version: x/crypto is now 0.62, and no golden vector changed. The dependencies of Pebble stay at
the versions that its release names.

`TestVerdictsEqualThoseOfAnIndependentLibrary` takes 0.5 s for 1,960 signatures, 591 of them valid: points of small and
mixed order, non-canonical encodings, S beyond the group order, and flipped bits, each singly and in a batch. It fails if
the library is set to the rules of FIPS 186-5. If it ever fails otherwise, only `internal/identity/ed25519.go` must change.
