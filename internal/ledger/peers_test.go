package ledger

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
)

// The leader is the first to announce a block, so each standby asks the peer that follows it for the payloads.
func TestStandbysAskDifferentPeersAfterTheLeader(t *testing.T) {
	const standbyCount, validatorCount = 19, 41
	requestCounts := map[identity.PublicKey]int{}
	for standby := range byte(standbyCount) {
		var table peerTable
		for validator := range byte(validatorCount) {
			table.notePeer(identity.PublicKey{standby, 1}, identity.PublicKey{validator}, time.Time{})
		}
		cursor := slices.Index(table.order, table.byKey[identity.PublicKey{}])
		requestCounts[table.findNext(&cursor, func(*peer) bool { return true }).key]++
	}
	if count := slices.Max(slices.Collect(maps.Values(requestCounts))); count > 4 {
		t.Errorf("%d of %d standbys ask the same validator, expected at most 4", count, standbyCount)
	}
}
