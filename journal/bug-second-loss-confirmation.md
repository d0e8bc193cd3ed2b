# A second `confirm-loss` discarded the first

Found by a model's trial of backup and restore.

## Symptom

With 4 of 6 validators restored, `confirm-loss e` followed by `confirm-loss f` left each of them waiting for `e`.

## Cause

`Replica.ConfirmLoss` replaces the set of lost validators, and the node passed it only the names of the latest request.

## Fix

The node adds the hospitals of the confirmation in effect to the request, before its checks. A second request therefore does exactly what one
that names the union does at that moment, and consensus is unchanged. The argument in [bug-certificate-without-its-block.md](bug-certificate-without-its-block.md)
depends on which validators have confirmed, not on how many names they gave, and recovery and each certificate still need a quorum.

Accumulating in the replica was rejected: it would skip the refusal for a hospital that was named earlier and has since returned with later blocks.

## Tests

`TestLossConfirmationsAccumulate` and `TestLossConfirmationRechecksEarlierHospitals`.

## Cost

Withdrawing a name takes a restart of the validator.
