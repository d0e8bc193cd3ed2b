# After a return to older backups, nobody reported the lost rounds

Found by a model's trial of backup and restore.

## Symptom

Agents waited for the round after their last one, and light gateways stayed ready in theirs. The ledger got no check-in, `doctor` passed, and no file named the lost receipts.
Validators whose backups preceded a known change of validators were "catching up" without end.

## Cause

Conflicts were found only in a later round or a contradicting checkpoint. A log that is merely shorter has neither, and cannot be told from a lagging validator by one answer.

## Fix

A quorum has synced each certified entry. If n−q+f+1 ready validators later state a log without it, an honest one has lost it. Restored validators that still wait for a survivor are not ready, and do not count.

- A workstation that has waited 10 s for an opening, a result or a receipt, after a start, a failure or a stall, asks that gateway for its status. Only if that is behind does it ask all.
  Behind a firewall it believes what its own gateway says of its peers. `trust.json` now has the last opening, so that this works without a receipt too.
- A light gateway asks the validators once their heartbeats have stated an earlier round or epoch for 2 s. It stores the checkpoint of its round.
- Both write `conflict.json` with that checkpoint and stop. `docs/trust.md` has the steps for each.
- `doctor` and `/readyz` name both epochs, the awaited hospitals, or the missing blocks.

## What remains

A process that was off until the ledger had passed its round notices only a lost receipt, as before. If the lost changes replaced or added so many validators that too few of its committee
answer, it reports only that it cannot reach them.

## Tests

`TestEveryKindOfProcessReportsLostRoundsAndResumes` on real processes, `TestClientReportsOnlyAProvenRollback` and `TestGatewayReportsLostRoundsOnlyOnceTheLedgerContinuesWithoutThem`.

## Cost

One more write of `trust.json` in a round, and one status request after a failure.
