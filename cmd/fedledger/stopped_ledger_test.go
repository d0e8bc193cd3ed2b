package main

import "testing"

// The archive holds the directories of 472dff7 after it has finalized a join of a query whose evaluated study was
// deleted. Its validators panic at each start.
func TestLedgerThatAJoinHasStoppedContinues(t *testing.T) {
	t.Parallel()
	runUpgradeScripts(t, "stopped-by-a-join.tar.xz", "", "stopped-by-a-join")
}
