# Restored validators certified a second history beside a survivor

Found by a model's trial of backup and restore.

## Symptom

Three of four validators restored backups while the fourth, which had every entry, was silent for 2 s or had moved. The three announced new
share keys, which ended a round, and certified a log of 16 contributions beside one of 44. After a move, no process noticed.

## Cause

The restart rule completed with any q answers. That is enough only if at most f of them come from old disks. A moved survivor's messages
arrived, but certificates and checkpoints were sent only in reply to requests, which went to its old address.

## Fix

- `restore` leaves a file in the data directory, which the next start turns into a record. An empty store and a detected rollback set the same
  record. It lasts across restarts, until the validator has completed the restart rule and executed all certified payloads.
- Answers state that record and the executed height. A restored validator needs more than n−q answers without it, since those include a voter of every
  certified block. Otherwise it needs an answer of every validator, and must reach its height. Certificates alone do not show the height of a snapshot.
- `validator confirm-loss HOSPITAL...` ends the wait for the named ones. It is a request to the running validator, so no file or flag can outlast its occasion.
  It names hospitals, because a plain "continue" would again depend on the start order. Such a validator stays restored until a quorum has gone on.
- A validator sends its checkpoint to each peer that it connects to. One that has verified a longer log casts no vote until it has it.

## Why nothing changes within the fault limit

Each new rule only withholds signatures, so none can cause a fork. A validator that is not restored runs the old restart rule, so plain restarts need no operator.
At most f are restored, so any q answers include q−f > n−q others. A certified log was executed by q validators, of which an honest one is in any connected
quorum and supplies it. The checkpoint of an epoch counts only until a later epoch is proven, so ended keys cannot silence a validator.

## What remains

A copied directory or a machine's snapshot has no mark. It stops only for a checkpoint that reaches it. Validators cannot wait for one whose addition is in no
backup and no installed genesis file.

## Tests

`TestRestoredQuorumWaitsForASilentSurvivor`, `TestRestoredValidatorNeedsOnlyAQuorum`, `TestNoVoteBesideALongerCertifiedLog`, the seeded `TestQuorumLoss`,
and the walkthrough of `docs/operations.md`.

## Cost

After a quorum has lost its data, one absent hospital stops the ledger until a quorum confirms its loss. So does a validator that overstates its height, until it is stopped or cut off.
A recovery response has two more fields, and a validator that is behind verifies a peer's checkpoint.
