# Two histories with different epochs of one number stalled the ledger

Partly open. The stall by a faulty validator is fixed in [bug-abandoned-certificates-stall-the-ledger.md](bug-abandoned-certificates-stall-the-ledger.md). Found by a model's trial of the operator's tools.

## Symptom

A hospital was added. Four of five founders returned to earlier backups and added it again with a new key. The fifth then started with its old data.
Depending on who had signed its last certificate and checkpoint, the four halted and the steps of `docs/trust.md` did not resume them; or the ledger
stalled without a `conflict.json`; or both sides stayed ready and `doctor` passed. No entry was seen lost.

## Cause

- Signatures cover the ledger and the epoch's number, so a certificate of the other epoch 2 verified if common validators had signed it. Validators adopted
  and relayed it. Only a halt discards such certificates, and the added validator, which is no peer of the returning one, never halted.
- Peers exchanged only the epochs after the known number. A checkpoint with the other history's added signer was therefore merely invalid.
- `doctor` compared no peer's fingerprint.

## Fix

- Each consensus message carries a digest of its sender's committee, and a replica ignores those that name another. Signatures and stored blocks are unchanged.
- A peer whose epochs or contradicting checkpoint do not verify is asked for all its epochs. A validator halts if q−1 validators of its latest epoch serve
  a second start of a trusted epoch.
- The status has the fingerprint. `doctor` warns of a validator with another, and fails at f+1.

## Why nothing changes within the fault limit

Honest validators of one history have the same committee in each epoch, so they ignore none of each other's messages.
A halt needs answers from more than f validators of the latest epoch, and so from an honest one. With fewer than q, the validator first gives its peers the
time to prove a later epoch, as it does before a snapshot.

A first attempt counted the current validators among the signers of the second start, so that both sides would halt. It failed 219 of 250 `--growth` schedules,
in which one faulty validator signs with all keys of an ended epoch.

## What remains

- One returning validator whose checkpoint needs the abandoned epoch does not halt the others, who cannot tell it from that forger. They log a warning and go on.
- After several changes, fewer than q−1 of a validator's peers may hold the other history. It then only logs, and `doctor` reports the difference.
- The committee's digest is not signed. After a real second history, a faulty validator that has kept its certificates can still stall the ledger with them, until the
  next change of validators, as it can repeat the halt with an abandoned checkpoint.
  Requiring the digest would not help, because the liar can send the right one. Votes and timeouts must sign it, and a vote signs the block's identifier. An upgrade
  continues an epoch with its stored blocks and locks, so the snapshot would have to say in which protocol its epoch began. That was not built.

## Tests

`TestLedgerResumesAfterTwoEpochsOfOneNumber`, `TestAbandonedEpochHaltsOnlyItsHolderAfterAnotherChange`,
`TestForgedStartOfItsLastEpochDoesNotHaltAnOfflineValidator`, each with a mutation, and `TestOtherFingerprintsAreAFailureBeyondTheFaultLimit`.

The expected failures for the three open cases are `TestRestoredValidatorsHaltOnACheckpointOfAnAbandonedEpoch`,
`TestAbandonedEpochHaltsEitherSideAfterARemoval` and `TestCertificatesOfAnAbandonedEpochDoNotStallTheLedger`.

## Cost

A consensus message has 9 more bytes, and any other message of the ledger 1. The status has two more fields.
