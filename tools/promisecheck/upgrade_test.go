package main

import (
	"slices"
	"testing"
)

// newUpgradedFixture returns a run whose first round is of protocol 1, and fails at the upgrade.
func newUpgradedFixture() *fixture {
	run := newFailedFixture()
	for _, contribution := range run.entries[firstCreditIndex:firstResultIndex] {
		renameUpdateDigest(contribution)
	}
	run.entries[firstResultIndex]["time"] = testStart.Add(1)
	run.insertEntry(firstResultIndex, object{"type": "upgrade", "round": 1})
	return run
}

func renameUpdateDigest(contribution object) {
	contribution["update_digest"] = contribution["declared_update_digest"]
	delete(contribution, "declared_update_digest")
}

func newReopenedFixture(upgradeIndex int) *fixture {
	run := newFixture()
	run.entries = slices.Insert(run.entries, upgradeIndex, object{"type": "upgrade", "round": 1}, run.entries[1])
	return run
}

func TestUpgradeFailsItsRound(t *testing.T) {
	requireKept(t, newUpgradedFixture(), promiseUpgrade)

	for field, value := range map[string]string{"aggregate_digest": "00", "outcome": "aborted"} {
		run := newUpgradedFixture()
		run.entries[firstResultIndex+1][field] = value
		requireBroken(t, run, promiseUpgrade)
	}

	run := newUpgradedFixture()
	run.insertEntry(secondCreditIndex+1, object{"type": "upgrade", "round": 2})
	requireBroken(t, run, promiseUpgrade)

	run = newUpgradedFixture()
	renameUpdateDigest(run.entries[secondCreditIndex+1])
	requireBroken(t, run, promiseSignature)
}

func TestUpgradeReopensOnlyAnIdleRound(t *testing.T) {
	requireKept(t, newReopenedFixture(2), promiseUpgrade)
	requireBroken(t, newReopenedFixture(firstResultIndex), promiseUpgrade)

	run := newFixture()
	run.insertEntry(2, run.entries[1])
	requireBroken(t, run, promiseOrder)
}
