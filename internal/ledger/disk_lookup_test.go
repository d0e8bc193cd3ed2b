package ledger

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// A lookup of an absent record can take milliseconds. One in each event would saturate the event loop of a validator
// with 600 peers, and the missing data would wait behind that backlog.
func TestMissingDataIsNotLookedUpOnDiskInEachEvent(t *testing.T) {
	for name, kinds := range map[string][]wire.Kind{
		"payload": {KindPayloads}, "block": {KindPayloads, KindBlocks, consensus.KindProposal},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 4, Options{})
			order := cluster.listNextLeaders(4)
			lagging := order[3]
			cluster.withholdKinds(lagging, kinds...)
			order[1].submitBody("data")
			cluster.RunFor(3 * time.Second)
			instance := lagging.ledger.instance
			if isBlockMissing := instance.fetcher.missingBlock != nil; isBlockMissing != (name == "block") ||
				lagging.state.height == cluster.getHeight() {
				t.Fatalf("isBlockMissing is %v at height %d of %d, expected a missing %s",
					isBlockMissing, lagging.state.height, cluster.getHeight(), name)
			}
			records := &lookupCountingStore{Store: lagging.disk}
			instance.archive.records = records
			const eventCount, maxLookupCount = 1000, 1
			for range eventCount {
				instance.advance()
			}
			if records.lookupCount > maxLookupCount {
				t.Errorf("%d events made %d lookups, expected at most %d",
					eventCount, records.lookupCount, maxLookupCount)
			}
			instance.archive.records = lagging.disk
			cluster.withholdKinds(nil)
			cluster.requireCaughtUp(lagging, 5*time.Second)
		})
	}
}

// A search of all hospitals for each peer and each missing part took 60·600·600 comparisons in each pass.
func TestFetchPassReadsTheHospitalsOnce(t *testing.T) {
	const memberCount = 600
	cluster := startCluster(t, 4, Options{})
	order := cluster.listNextLeaders(4)
	lagging := order[3]
	cluster.withholdKinds(lagging, KindPayloads)
	for _, body := range []string{"first", "second", "third"} {
		order[1].submitBody(body)
		cluster.RunFor(time.Second)
	}
	ledger, instance := lagging.ledger, lagging.ledger.instance
	var hospitals []membership.Hospital
	for index := range memberCount {
		key := identity.PublicKey{byte(index), byte(index >> 8), 1}
		hospitals = append(hospitals, membership.Hospital{Key: key, IsMember: true})
		ledger.peers.notePeer(ledger.self, key, instance.host.Now())
	}
	readCount := 0
	ledger.config.GetHospitals = func() []membership.Hospital {
		readCount++
		return hospitals
	}
	instance.fetcher.payloads.updatedAt = time.Time{}
	instance.fetchPayloads()
	if partCount := len(instance.fetcher.parts); partCount != 3 || readCount != 1 {
		t.Errorf("a pass over %d parts read the hospitals %d times, expected 3 parts and 1 read", partCount, readCount)
	}
	if peerCount := len(instance.listServingPeers()); peerCount != 3 {
		t.Errorf("%d peers may serve the parts, expected the 3 other validators", peerCount)
	}
}
