# The size of the product

## Problem

Mask layers, member hospitals, the transfer layer and log segments took the product's Go from 62,800 to 72,216 lines.
The aim was to return to 62,800 with no loss of a documented feature, a check or a clear error. The guess was that the
replaced mechanisms had left thousands of dead lines. That guess was wrong, and **the aim is missed**.

```sh
git ls-files '*.go' | grep -v _test.go | grep -Ev '^(internal/testing|tools|cmd/fedledger-)' | xargs cat | wc -l
```

Of these lines 9% are package clauses and imports, 8% blank, 11% comments and 16% closing brackets.

## Search

| Method | Result |
|---|---|
| `deadcode ./cmd/fedledger` | 15 functions: 9 of the public package `workstation`, 5 for tests or benchmarks, and 1 dead |
| A count of the reads and writes of each function, method, field and constant, with `go/types` | 2 more dead methods, 3 dead fields, and about 10 small declarations that only tests use. `deadcode` misses the methods, because reflection could call them |
| Each JSON field of the dashboard against its scripts | 1 unread field of the investigations with answers |
| Runs of 6 equal lines | Imports, kernels, the light gateway's session, and package `migration` |
| A model review of 35,000 lines: `audit`, `auditlog`, `cli`, `config`, `durable`, `governance`, `keyfile`, `membership`, `protocol`, `round`, `wire`, the top level of `node` and `validator`, `catchup`, `logstore`, `statistics`, `dashboard`, `layerproof`, `normproof` | The changes below, which are 2.5% of what it read |

## Changes

| Change | Lines |
|---|---|
| `migration` uses the types, record edits and round boundary of `governance` | −418 |
| One report mechanism for all commands, one parser of supplied files, one way to open a client that trusts known epochs; plain averaging moves to the tests, its only users | −237 |
| One `ProveEntry` and one `ProvePrefix` for validators and auditors; the auditor's cache stores its state without a second copy of each field | −123 |
| Decoded messages are routed without closures; the dead declarations are deleted | −102 |
| 18 functions get a verb and a noun | +8 |

One fault was found. `gateway init` composed the accents of the hospital's name and `hospital init` did not, so a
hospital with a decomposed accent could never enroll a standby. The error showed two names that look the same.

## The least that opens formats 1 and 2

Both versions synced only their blocks, and each `round_open` entry holds the digest of the whole state. So every rule
that reaches a snapshot must stay; [upgrade-path.md](upgrade-path.md) has the alternatives that lose receipts or fork.
What can go is the second copy of rules that are the same in all three versions. That entry rejected sharing
them, because a change would fork old ledgers. Since then version 3 has changed weights, limits, time and the
survivor minimum, but of these edits only an auditor's rights, which one line undoes. The recorded blocks detect a
further change.

Package `migration` fell from 2,694 to 2,253 lines. 600 newly recorded chains of each release give the same root after
every round (`testdata/record.sh VERSION -chains 600`). The 20 stored chains reach every shared statement that an old
block can reach, except four. `TestSharedRulesOutsideTheRecordedChains` pins those, and also passes on the former copy.

## What stays

| Code | Lines | Why |
|---|---|---|
| The investigations with answers, in `migration`, `audit`, `auditlog` and `secagg/answer` | 1,000 | Their state is in snapshots of format 2, and their verdicts and unverified credit in its statements |
| Limits, validation, weights, retention and the neighbor graph in `migration` | 800 | They have changed or are likely to, and the text of a rejection is in the log |
| Payload types in `migration` | 140 | The current ones may change freely |
| `wire/canonical` | 460 | The standard library's results differ between Go versions ([toolchain-independence.md](toolchain-independence.md)) |
| The parser of `tlog-proof` | 30 | That of `transparency-dev/formats` rewrites the checkpoint's line ends, and this project refuses converted files |
| `demo`, `synthetic` and `localcluster` | 2,150 | `fedledger demo` is documented |

The remaining 8,500 lines are therefore documented features, and only dropping some would reach 62,800. The nearest
candidates are the upgrade from formats 1 and 2 with their verification (about 3,000), the demo (2,300), member
hospitals and standbys (over 2,500), witnesses (700) and invitations (600).

## At the end of protocol 5

The command above counts 111,363 lines, against 87,518 at 1aee754 and an aim of 94,018. **That aim is missed by 17,345 lines.**
Repetition is not the cause: `dupl -t 70` finds two groups of clones in the product, both among the SIMD kernels' widths.
The longest runs of equal lines are imports, struct fields and the frozen rules of package `migration`.
