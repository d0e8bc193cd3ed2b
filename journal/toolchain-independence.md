# Execution that no Go release can change

**Problem.** A model review enrolled a name with U+2EBF0. Go 1.26 has Unicode 15.0 and refused it; Go 1.27 has 17.0 and
accepted it. The two groups of validators never signed the same log again. The simulator and the promise check run one
binary for all validators, so neither could see it.

A search for the whole kind found 17 calls: Unicode tables in names and statements, `encoding/json` in entries, settings
and the model file's header (Go 1.27 reimplements that package), unstable sorts, and the parsers of addresses and durations.
Three more were not calls: `%q` in the reason of a rejected proposal, the HPKE library's error text, and whatever
non-deterministic CBOR the decoder happens to accept. Only the Unicode tables were seen to differ between the two versions.

| Option | Verdict |
|---|---|
| Pin one toolchain | Old entries are still verified by later builds, and security fixes of Go must be possible |
| ASCII names only | Version 1 genesis files would not load |
| Freeze Unicode 15's printable characters (711 ranges) | Refuses names that a plain Go 1.27 build of version 1 accepted |
| **Freeze a short list of unprintable characters** | Accepts everything that either build accepted, and future scripts |
| Replace each `%q` | Dozens of sites, and the next one would bring the fault back |
| **Redo the escapes where an error becomes an entry** | One function, `canonical.FormatError` |
| Test `encoding/json` against vectors | Detects a change, but only for whoever runs the tests with the new toolchain |
| **An encoder of our own, compared with Go 1.26 by property tests** | 150 lines. It refuses floats |

Statements keep Unicode 15's letters, because a new apostrophe before a hospital's name would change old statements.
CBOR stays with the library: RFC 8949 fixes the encoding, and a payload is now valid only if it is exactly that encoding.
`strconv.ParseFloat` stays, because IEEE 754 fixes its result.

Blocks of version 1 keep Unicode 15 for new names, or an enrollment that was refused then would succeed in the upgrade. The
blocks do not say which toolchain executed them, so one case cannot be replayed: a plain Go 1.27 build of version 1 that
accepted such a name in the very blocks that the upgrade executes again.

The stored ledger of `internal/testing/replay`, recorded by the old code with Go 1.27, diverged at entry 10 with Go 1.26.
Nothing mechanical keeps a library's error text out of a reason; the replay covers only the reasons that it contains.

## Vector kernels on both versions

Go 1.27 renamed all loads and stores of `simd/archsimd`, and gave the old array names to the slice forms. A wrapper for each
version would have had a dozen functions twice. Dereferencing a vector pointer works in both, which leaves one
multiplication for each version. With Go 1.26 the kernels have the same counts of each vector instruction as before; Go 1.27
drops 35 of their 637, all moves. The kernels were not timed again, because the machine was overloaded.
