# Random governance histories

## Problem

The auditor implements governance a second time, and its tests' honest logs were written from the same understanding as its rules. Three ordinary sequences of votes made it reject an honest log,
and one action panicked the ledger. The simulator draws too few changes, and only those that a command would send.

## Design

`audit.TestRandomHistoriesAreValid` drives `round.State` without a network. Hospitals sign arbitrary actions in each phase, with names and IDs that may be deleted, removed or not yet created, and repeat earlier ones.
An honest quorum publishes, skips, aborts and fails rounds, ends halts, and completes or fails investigations. Each workstation signs a zero commitment, so any of them can be convicted with valid evidence.
Half of the histories start under protocol 5, and most of those upgrade in some phase.

Each entry goes to three replays: without a cache, through the cache's encoding, and as an inherited state. The statements must equal the driver's own sums, also from segments that end at random entries.
