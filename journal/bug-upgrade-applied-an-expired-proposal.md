# The upgrade applied a proposal that had expired during the halt

**Found by** a model's trial of the operator's tools, before protocol 6 was released. A suspension with `--expires-in 20s` was approved behind a halt.
`end-halt` let it expire, but the upgrade applied it.

## Cause

One validator's payload starts the upgrade, so that block has no agreed time. The round's end compared each expiry with the time at which the halt, or any other outage, had begun.

## Fix

The upgrade from protocol 5 leaves approved proposals open. If there is one, the next round gets no roster, as after a deferred departure: the validators send
their notices at once, and the proposals are decided at that time, under the rules of protocol 6. No round trains between the approval and the decision.

Letting the next round run as usual was rejected, because an approved pause or suspension would then have missed one round.

The upgrade from protocols 1 to 4 is unchanged, and still uses the last agreed time. It cannot follow a halt.

A model's trial of this fix found that a halt which was approved, but had not begun, then halted the upgraded ledger. The upgrade now rejects it.

## Tests

`round.TestUpgradeLeavesApprovedProposalsToTheNextAgreedTime` and `round.TestUpgradeRejectsAHaltThatHasNotBegun`
