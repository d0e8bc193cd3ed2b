# Certificates of an abandoned epoch stalled the ledger

**Found by** a model's trial of the operator's tools, and left open in [bug-two-epochs-of-one-number.md](bug-two-epochs-of-one-number.md).
After a quorum's return to backups, a faulty validator could send the certificates of the other history's epoch of the same number. The others
adopted them, and waited for blocks that nobody had.

## Cause

Votes and timeouts signed the ledger and the epoch's number, but not its validators.

## Fix

They now sign the digest of the validators' keys and of the log's root at the epoch's start too. The block's identifier is unchanged, so stored blocks of ended epochs are served without their committee.

An upgrade continues an epoch with its stored certificates, so that epoch keeps its signatures. `Snapshot.EpochStartRoot` is set by the first change of validators in protocol 6.
That suffices: the agreed history's epoch starts after the return to backups, so it is bound, and no certificate of another committee verifies in it.
Epoch 1 has one committee in every history. Only two histories that have both diverged before the upgrade keep the fault, until their next change of validators.
Their stored certificates lack the digest, so a rule that accepts the agreed history's also accepts the other's (`round.TestHistoriesThatDivergedBeforeTheUpgradeSignDifferentVotes`, expected to fail).

**Cost.** One more hash of about 100 bytes for each vote or certificate.

## Test

`catchup.TestCertificatesOfAnAbandonedEpochDoNotStallTheLedger` expected the failure for a faulty sender, and now requires progress.

A model's trial changed validators around an upgrade and after a return to backups, on real processes, but had no faulty sender. It noted that two histories which make
the *same* change have one committee. With only the keys in the digest, `catchup.TestCertificatesOfAHistoryWithTheSameChangeDoNotStallTheLedger` stalled at height 27, so the log's root was added.
Two histories of one epoch, without any change, still share their signatures. Their certificates must verify, so that the fork is detected.
