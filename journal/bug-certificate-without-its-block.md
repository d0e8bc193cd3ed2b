# A certificate without its block stalled a restored ledger for good

Found by a model's trials of consensus and of backup and restore.

## Symptom

After a quorum lost its data, all validators were ready and none committed again. The surviving directory had been restarted in the ordinary way, or the
latest backup was one of 2 in 60 that were taken during a commit.

## Cause

A validator stored every certificate, but a block only with its vote or decision. The others adopted the survivor's certificate, and nobody votes without the certified
chain. A backup during a catch-up can also have a commit proof without blocks, decided blocks without payloads, or a snapshot without any certificate of it.
`extendsDecided`, which cleans up after a halt, checked the ancestors of a certified block but not that block.

## Fix

An empty block is derived from its certified header, every complete certified block is stored, and `extendsDecided` checks the block too. That touches no lock.

For all other cases, restored validators vote for a *resumption block*: an empty child of their last executed block in the current view. They do so only after
the chain has been incomplete for 5 s and one fetch timeout for each validator, while every validator was heard from and none stated a greater height.
`confirm-loss` exempts named validators from that, and lets an intact one vote too. The block's certificate has the highest view, so it replaces the lost ones
everywhere, in any start order. A commit proof, or a decided block without payloads, is dropped once a certificate of a later view contradicts it.

| Rejected | Why |
|---|---|
| `backup` refuses such a state | Existing backups and surviving directories have it |
| `restore` discards the certificate | One validator that still holds it gives it back to all. A snapshot, or the last of several fetched blocks, has no certificate to fall back to |

## Why this cannot fork a ledger within the fault limit

1. `SignVote` and `SignTimeout` are unchanged, and a lock's view never falls. The only new signature is the resumption vote. Like any vote it is cast once in a view,
   above the floor, and synced first. `VerifyChild` rejects a resumption block, so no leader can obtain an ordinary vote for one.
2. Only a restored validator, or one whose operator has stated a loss, casts it. The first has not caught up and so counts toward f. The second is a faulty
   hospital if the statement is false. No message of a peer puts a validator into either state.
3. Votes of validators that are restored one after another do not add up. When the first resumption vote of view v is cast, a certificate of view v−1 exists, so a quorum
   has synced one of view v−2. A validator that starts after that gets a floor of at least v. All voters of view v were therefore running, and not yet caught up, at that one
   moment, so they are at most f. No resumption block is certified.
4. The usual theorem therefore holds: each certified block of a later view descends from a finalized one, and so has a greater height and the right parent. The conditions
   of `isAbandoned` and `dropAbandonedBlocks` are its negation, so they never apply. Executed blocks are never dropped in any case.

Beyond the limit, a resumption drops only blocks that no validator outside the confirmed ones has executed. A validator signs a checkpoint after execution, so none of them holds a receipt of those.

## Tests

`TestLedgerResumesWithoutItsCertifiedBlocks`, `TestNoResumptionWhileAValidatorIsSilent`, `TestIntactValidatorsKeepTheirLocksUntilALossIsConfirmed`,
`TestValidatorThatDidNotVoteHoldsItsCertifiedChain`, `TestHaltDiscardsACertificateWithoutItsBlock`, and the seeded `TestSimulationOfQuorumLoss` and `TestQuorumLoss`.

## Cost

Such a ledger continues after about 6 s with 4 validators and, by calculation, 17 s with 60. The stored formats gain one record.
