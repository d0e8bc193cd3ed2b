package ledger

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
)

func TestStandbysAskDifferentPeersFirst(t *testing.T) {
	const standbyCount, validatorCount = 19, 41
	requestCounts := map[identity.PublicKey]int{}
	for standby := range byte(standbyCount) {
		var table peerTable
		for validator := range byte(validatorCount) {
			table.notePeer(identity.PublicKey{standby, 1}, identity.PublicKey{validator}, time.Time{})
		}
		requestCounts[table.order[0].key]++
	}
	if count := slices.Max(slices.Collect(maps.Values(requestCounts))); count > 4 {
		t.Errorf("%d of %d standbys ask the same validator, expected at most 4", count, standbyCount)
	}
}
