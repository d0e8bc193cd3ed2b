# What the code assumes about its libraries

## Problem

Several guarantees rest on behavior of a library or the kernel that our tests replace with a model: the simulator has no
Pebble, no TLS and no page cache. We listed each assumption and read it against the source or manual of the version in
use: Go 1.26.8, Pebble 2.1.7, fxamacker/cbor 2.10.0, x/mod 0.43.0, ed25519consensus 0.2.0, renameio 2.0.2, Flower 1.42.0,
safetensors 0.8.0, and Linux's `open(2)` and `fsync(2)`. [storage.md](storage.md) has earlier findings about Pebble.

## Mismatches that were fixed

| Assumption | Fact | Consequence | Fix |
|---|---|---|---|
| A blob that is listed after a restart is durable | A rename is durable only after a sync of the directory, and a killed process may not have reached it | The next process acknowledged a shard that a power loss could still remove | `Open` syncs the directory |
| Only its owner can sign for a public key | ZIP-215 accepts keys of small order, and the signature (identity, 0) verifies for them with any text. 32 zero bytes are such a key, and CBOR and JSON decode an omitted field to that | An auditor, workstation or hospital enrolled without a key was open to anyone | A membership refuses the 14 encodings |
| No validator can choose a key with another's 128-bit name | That holds only with proof of possession, and a proposal carries a bare key. `note.Open` fails if two verifiers share name and 32-bit hash | One approved key, found in about 2³² hashes, would make each checkpoint with the other's signature unreadable. We did not compute a collision | Hospital keys must differ in their first 16 bytes |
| What `wire.Encode` writes, `wire.Decode` reads | The encoder does not check UTF-8, and the decoder does | A refusal that quoted a malformed model header could not be decoded | `protocol.Refuse` replaces invalid bytes. The truncated reason in a snapshot already did |
| `renameio` writes durably | It promises atomicity only, and does not sync the directory | Two of three callers added the sync. The first model and the genesis file lacked it, and `config.toml` had no sync at all | Package `durable` replaces five variants |
| A Flower client ignores extra records in a message | `LocalDpMod` and the clipping mods require exactly one `ArrayRecord`, and we sent those of both APIs | An app with such a mod failed in every round | Only one API's records are sent. This reads the private `ClientApp._call`, present in 1.28 and 1.42 |
| Updates of the memory limit do not overlap | Cleanups run on their own goroutine | A stale limit could replace that of a new reserve until the next collection | A mutex. The package also got its first tests |

The tests for the first three rows and for Flower failed before their fixes. The sync of a real directory is not tested.

## Assumptions that hold

| Assumption | Where we checked |
|---|---|
| A synced batch makes earlier ones durable, also across a rotation of the log | `rotateWAL` closes the old log before it creates the next, and `LogWriter.closeInternal` syncs it |
| The compaction scheduler without polling starts no goroutine and misses only a raised limit | `compaction_scheduler.go` |
| `fdatasync` after direct writes covers the file's size and the device's cache | `fsync(2)`. Pebble's `SyncData` calls it. Direct and buffered writes cover disjoint ranges, offsets are multiples of 2 MiB, and a validator never forks |
| A 101 response hands over the connection, with the bytes already buffered, and it outlives the request's context | `newReadWriteCloserBody` and `errCallerOwnsConn` in `net/http/transport.go` |
| A dial is detached from its request | `context.WithoutCancel` there; our dialer uses the request's context instead |
| An error of `VerifyConnection` reaches the client as `bad certificate` | `handshake_server_tls13.go`. It runs before the client proves its key, so it must have no side effect; ours has none |
| `hpke.Seal` returns the encapsulated key and the ciphertext, and `DeriveKeyPair` is that of RFC 9180 | The package's documentation |
| `note.Open` passes a verifier one signature at most, and reads 100 lines | `note.go`. The quorum of 148 hospitals is 99. The comment that called 148 the largest size that fits was wrong: 150 fits |
| `tlog` terminates | `maxpow2` loops forever above 2⁶², and `ParseHead` limits sizes to 2⁶⁰ |
| Single and batch verification agree | Both use the cofactored equation. An empty batch is invalid, and no caller passes one |
| A byte string of the wrong length is an error | Only because each array type on the wire has `UnmarshalBinary`; a plain `[N]byte` would be padded or truncated silently |
| Flower's list API keeps the order of tensors | `arrayrecord_to_parameters` and its inverse use insertion order |

## Differences that we accept

| Difference | Why it stays |
|---|---|
| Pebble shows a batch to readers before its sync ends | Votes and acknowledgements wait for the writer's completion, not for a read. `store.Store` now says so |
| The CBOR decoder accepts null for any value, and an array of integers of any length for a digest | Each decodes to a value that the sender could have sent canonically. A payload is identified by its raw bytes and a signed statement by its re-encoding. Strictness would need a second encoding of every message |
| One byte of CBOR can allocate a whole struct | An array has at most 2¹⁸ elements, and senders are authenticated |
| `crypto/tls` never starts a key update | A lane uses one key until it reconnects. We did not add a limit on a connection's age |
| An unauthenticated peer may send a certificate message of 256 KiB | With 4,096 handshakes that is 1 GiB for at most 30 s |
| With `GOGC` off, the runtime skips its collection every two minutes, and it returns memory above 95% of the limit | An idle validator keeps its garbage. The 128 MiB of slack covers 5% up to a reserve of 2.4 GiB, and a validator's is at most 1,600 MiB |
| `LocalDpMod` draws from NumPy's global generator, which we seed with 32 secret bits | Seeding keeps clients from repeating an update. The manual warns about it |
| Of 18 constructed safetensors files, 4 get another verdict than in the library | We refuse duplicate names, a space before the header and types smaller than a byte. We accept an unpaired surrogate in a name, which becomes U+FFFD, so the canonical file is valid |

## Wrong guesses

We expected the rotation of Pebble's log, the 100 lines of a note and the overflow in `tlog` to be the defects. All three
were already safe. The defects were in states that no library call reports: a rename without its sync, and a key that
nobody had to prove.

## Structure

The same model review looked for duplicated and dead code. A search for repeated runs of six lines found 60 pairs; the first 40
were mostly import lists, tables and flag definitions. The real duplicates were too different in form for it: five
ways to sync a file, and one constant. `deadcode` found two unused functions, which were removed, and
`synthetic.AverageModels`, which stays as the reference for tests in two packages. The test hosts of `ledger`,
`nodetest` and `simulation` were not merged, because a shared event order would change what each recorded seed replays.
