package catchup

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/wire"
)

type fixedClock struct{ host.Host }

func (fixedClock) Now() time.Time { return time.Unix(1, 0) }

// f+1 keys of an epoch that has ended may all be faulty, and are too few to sign a checkpoint.
func TestUncertifiedSnapshotNeedsAConnectedQuorum(t *testing.T) {
	committee := &identity.Committee{Epoch: 1}
	for index := range 10 {
		committee.Keys = append(committee.Keys, identity.NewKeyFromSeed([32]byte{byte(index)}).GetPublicKey())
	}
	service := &Service{
		Config:             Config{Peers: peers.NewTable(fixedClock{}, identity.PublicKey{}, 1)},
		uncertifiedDigests: map[identity.PublicKey]wire.Digest{},
	}
	for index, key := range committee.Keys {
		service.Peers.Record(key, peers.Status{})
		service.uncertifiedDigests[key] = wire.Digest{1}
		expected := index+1 >= committee.GetQuorum()
		if actual := service.hasThreshold(auditlog.NewVerifier(committee), wire.Digest{1}); actual != expected {
			t.Errorf("hasThreshold is %t with %d connected senders, expected %t", actual, index+1, expected)
		}
	}
}
