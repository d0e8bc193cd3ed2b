# The rules of earlier protocols in live code

## Problem

The aim was that no flag for protocols 1 to 4 remains outside `round/migration`. **It is missed:** 79 of 100 lines that
name one remain. Protocols 3 and 4 run on the current state machine, and synced only their blocks, so each changed rule
that reaches an entry or a snapshot needs its earlier form.

## Options

| Option | Result |
|---|---|
| A frozen copy of `round`, `governance` and `membership` | No flag, but thousands of lines in a product that is over its budget |
| An interface with a method for each changed rule | The same call sites, and the current rules become indirect too |
| Filter the input and output of the current rules, and count the remaining call sites | Chosen |

## What has left the live code

`round.earlierRound` now drops or diverts a payload before execution, or corrects the state after it.

| Rule | Method |
|---|---|
| No failure notice during the uploads, and no quota for members' actions (protocol 3) | Payload filter |
| At most two remote chains | Payload filter. The count never falls, so a dropped batch equals a rejected one |
| Norm levels from dropout notices, which move only on agreement | Replaces the current rule's result at the close |
| No `Steps` or release counts; in protocol 3 no `EndRound`, `FirstProtocol4Round` or deferred departure | Corrects the next snapshot |

## What stays, and when it can go

Each package keeps the earlier rules in `earlier_protocols.go`. `TestLiveCodeGainsNoRuleOfAnEarlierProtocol` has the number of
lines in each other file that select one, and fails if it changes.

| Lines in | Rules | Why no filter works |
|---|---|---|
| `round`, `protocol`, `model` | Budgets, weight floor, ring, internal edges, `Contribution.Weight`, the norm limit, noise on metrics, enrollment digests | They are hashed into entries as those are appended |
| `round` | Which models are listed, restored and retained in protocol 3 | Pruning has discarded what a correction would need |
| `governance` | Protocol 3's checks of proposals and several replacements; its lack of `LargeManifest` and `ReplacedKeys` | They decide entries. The last two could be corrected, at no saving |
| `membership` | Settings without `privacy` | They decide which proposals are valid |
| `round`, `node`, `ledger`, `core` | Opening an earlier round, taking no role in it, and its payload kinds | This is the entry to the migration |

The release after an [ordered halt](ordered-halt.md) deletes `round/migration` and those files, and the compiler lists
nearly all of the counted lines. It must keep what reads a genesis file of versions 1 to 4, because the ledger ID depends on it, and `audit`'s
rules for old entries. `Snapshot.FirstProtocol4Round` is data about the log, and stays too.

## Checks and findings

- 300 new random chains from each of 275925f and 1aee754 give the same root after every round.
- Of 11 mutations of the filters, the stored chains detect 9. The 600 new ones miss the same two, the payload filters of
  protocol 3, which `round/earlier_protocols_test.go` now tests.
- Three fixtures of `round`'s tests had snapshot version 0, which `IsBeforeProtocol5` accepts. They tested protocol 4's budgets, graph
  and levels. They now have version 5, and pass.
- `deadcode ./cmd/fedledger` lists 12 functions: 5 are public API, 6 serve tests or benchmarks, and `field.SumVectors` is deleted.
  `workstation.Roster.NoiseRatio` stays, so that documented programs compile.
- In product code, the 160 largest pairs of `duplicates` are mostly imports and fields of the same shape. The largest is two kernels
  for different vector widths. The two real repetitions that were read have 7 lines each, which a shared function would not shorten.
