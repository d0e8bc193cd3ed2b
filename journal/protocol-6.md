# The upgrade from protocol 5

## Which fixes need a protocol

There is one new version for all fixes of 472dff7. A fix needs it if it changes what a block does, what is signed, or a message.

| Needs protocol 6 | Does not |
|---|---|
| Refusing or rejecting other changes: rollbacks with foreign settings, concurrent terms, collusion limits, large epsilons, consents | The panic on a deleted study, whose block has never been executed to its end |
| Norm levels, repetitions and the flag for inexact rounds | The auditor's rules and its cache |
| Due times in heartbeats, and schedules | The dashboard, the Python package, tables and answers |
| Votes that sign their committee | The agent's outcomes and files |

## Options

[ordered-halt.md](ordered-halt.md) planned that the next release accepts only a halted snapshot.

| Option | Result |
|---|---|
| Accept only a halted snapshot | Rejected. A backup, or a validator that was down, was never halted. A ledger that a panic has stopped cannot vote for a halt |
| A frozen copy of the state machine | Rejected again, as in [frozen-protocols.md](frozen-protocols.md): over 10,000 lines |
| Run blocks of protocol 5 through `earlierRound`, and select each changed rule by `IsBeforeProtocol6` | Chosen. A halted round is then one more state that the upgrade ends |

The data directory is marked at the first start, as before. The plan to mark it later served a return to the old program after `end-halt`, which
is needless if the new one executes those votes too.

## The round in progress

Protocols 3 and 4 fail a round with check-ins and reopen an idle one. Both fit studies badly. A failed round counts as a release, so an upgrade during
the check-in of a query would have ended it without an answer, and spent a budget. A reopened round repeats its `previous_round`, which the
auditor's rules for studies have never seen. So a round of protocol 5 always ends:

- Before its roster it aborts like one that ends for a change, which keeps the task and sets no backoff.
- During the uploads it aborts, because no share was released. A first version failed it after any failure notice: [bug-upgrade-during-uploads-gave-tampered.md](bug-upgrade-during-uploads-gave-tampered.md).
- Otherwise it fails, without making an investigation due.

**Cost.** An upgrade of an idle ledger takes one round number.

## Checks

| Data of 472dff7 | Test |
|---|---|
| 24 random chains. Half have studies under all policies, queries, leads, rollbacks, deletions and halts. Recording them runs 86% of the statements of `round`, `governance` and `membership` | `migration.TestRecordedBlocksGiveTheirLog`, and `TestUpgradeFromProtocol5InEachPhaseOfAStudy` |
| The disks of five validators at each step of a round, with and without a power loss | `migration.TestUpgradeFromEachStop` |
| A consortium that was killed during the uploads, with three studies, a query, a member, a standby, an open proposal, an audit cache, a sealed segment and both kinds of backup | `TestStoredConsortiumOfVersion5` |
| Running processes, upgraded one by one in each phase | `TestRollingUpgrade` |
| A halted consortium with studies, in which one validator has voted to go on, one has missed the halt, and one starts from a backup | `TestUpgradeAfterAHalt` |

The last two need the old binary, so `make test-upgrade` runs them. It is now part of CI.

## Speed

`full-count` on 32 otherwise idle cores, alternating 472dff7 with c6868d6f. Each figure is the median `round_s` of one run's three rounds.

| Commit | Runs |
|---|---|
| 472dff7 | 8.7, 8.3 and 7.8 s |
| c6868d6f | 7.3, 8.1 and 7.8 s |

The ranges overlap. The runner submits integers, so this excludes the [cost of measuring the error](measured-error.md).
