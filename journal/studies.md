# Many studies in one state machine

A ledger held one model, and with 60 validators a round of fewer than 25 hospitals aborted. Rounds stay one sequence, and each now
belongs to one study. This entry records how the replicated state holds them, how it schedules them, and which rules
keep a small study private.

## State

| Option | Result |
|---|---|
| Swap the open study into the fields of study 0 | The meaning of `Snapshot.Model` would change from round to round, and stored snapshots could not tell |
| A map of studies, with study 0 in it | Changes the bytes of each snapshot, so protocols 3 and 4 would need a second type |
| **Study 0 stays where it was, the others follow in a list, and a round reads a view** | Chosen. A view is a shallow copy of the membership that embeds the round's study, so the code of a round does not branch |

Each round's opening holds the digest of the whole snapshot. `wire.Immutable` keeps the encoding of a study that has not changed, so
the others cost a copy and SHA-256, once in a round and never in a block. `BenchmarkRoundAmongStudies` has 60 × 40 workstations, and studies of 8
hospitals with 300 tensors and 16 retained rounds. It times the block that ends a round, with the next opening:

| Active studies | Three alternating runs of 200 rounds, on 8 shared cores at a load of 150 to 210 | Snapshot |
|---|---|---|
| 1 | 8.7, 5.4 and 5.2 ms | 173 kB |
| 32 | 9.1, 8.5 and 9.4 ms | 1,459 kB |

That leaves out the validator's write of the larger snapshot.

A tree of digests would avoid the rest, but catching up and backups would need several objects. An ended study stays in the snapshot, so a
ledger retains at most 256, and a quorum deletes older ones. A deleted study leaves its name and, for an exact query, its cohort.

## Schedule

The ledger has no clock, only the agreed time of the last notices. So a round always opens at once, for the study that is due or else due first, and
the validators' timers wait. That needs no idle state and no new payload. It has three consequences:

- A round that opened early must yield to a change, even with check-ins, or a query would wait for 20 minutes of another study's training.
  Nothing is masked before the roster, so the task stays. Its number is therefore that of the round after its issue, and not always the
  study's previous round plus 1.
- A round that yields still uses its turn. Keeping the turn would let one hospital's changes keep an absent study in front forever.
- The doubling of the idle timeout is counted for each study. With one count, the other studies' rounds reset it, and a hospital could end each
  round of a study with slow check-ins after 1 s.

A first draft ended each backoff when any enrollment changed. One hospital could then have made all absent studies due in every cycle. Only a change of the study's own task does,
or the notices of f+1 validators that its workstations wait.

The agreed time lags by the last recovery phase. With one study that cancels, and with several the validator also counts from its own execution of the task.

## Consent

The terms hold the plan, the policy and the manifest's digest, and the ledger derives the last two. So no proposal can change them without
voiding the consents, whichever kind it has. A version number keeps a return to earlier terms from reviving the consent of a hospital that has stayed out since. A
consent also names its key, so a quorum that replaces a hospital's key does not inherit it.

The survivor minimum counts the workstations that have joined. Counting all of the participants' would abort each round of three hospitals that join with 1 of their 40.

## A faulty lead

| Attempt | Rule |
|---|---|
| A configuration value that tells one hospital's trainer to send zeros | Only numeric ranges and listed choices can be delegated, and no key can be removed |
| A rollback with settings, as a quorum's has | The lead's carries none, and keeps the manifest |
| A rollback to refund rounds or budget, or to thaw a cohort's weights | Those belong to the study, not to a model. `rounds` counts releases, failed ones too |
| A rollback in each round, since a second replacement defers all later proposals | The lead's changes follow the proposals, and the rollback loses |
| Resuming after a quorum's pause | Two flags |
| A query whose first model or trainer is the digest of another study's model, which its participants would then download | The model must be the file of zeros, and the trainer that of the led study |
| A query with settings or a configuration that its terms do not show | A list of allowed settings, and the led study's delegations. The first version missed this |
| An exact query beside a study with differential privacy | Needs a quorum |

Under `exact`, a rollback still lets a lead have one model trained twice, with dropouts that outside validators choose. That policy accepts differencing. `cohort` and `differential` do not depend on the model.

## Queries

Exact cohorts are compared by hospital. By workstation, A1 B1 C1 D1 and A2 B2 C2 would be disjoint, although both workstations of A may read one database.
The price is that a hospital's departments cannot be in different exact cohorts. A cohort binds while its query is active or once it has released, so a withdrawn mistake frees it.

A study starts once t+2 hospitals have joined. A query has one release, so it waits until each participant has joined or declined.

## Counters that assumed one study

The 16 rounds with more noise after an abort were ledger rounds, which 32 studies use up within one cycle. The flag that forces an investigation after a
failure was cleared by the next published round of any study. Both now belong to the study.

## Limits of messages

A contribution's trainer digest and data version are one CBOR item. The first guess, that the limits had room for that, was wrong: with 148 validators, two mask layers and
1,024 members, a shard's header exceeded its limits on both bytes and items. Both are raised, and the test of the largest messages now has provenances.
