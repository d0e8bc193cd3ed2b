package checkpoint

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/memorystore"
)

type fixedTimeHost struct {
	host.Host
	now time.Time
}

func (fixed fixedTimeHost) Now() time.Time { return fixed.now }

// A time without a monotonic reading is compared by the wall clock, which may step back.
func TestDeferredBroadcastFollowsTheMonotonicClock(t *testing.T) {
	now := time.Now()
	key := identity.NewKeyFromSeed([32]byte{1})
	certifier := New(Config{Host: fixedTimeHost{now: now}, Store: memorystore.New(), Key: key})
	var frontier auditlog.Frontier
	frontier.Append([]byte("entry"))
	committee := &identity.Committee{Epoch: 1, Keys: []identity.PublicKey{key.GetPublicKey()}}
	certifier.SignHeadForGateways(committee, &frontier, nil)
	actual := certifier.broadcastAt
	if expected := now.Truncate(broadcastPeriod).Add(broadcastPeriod); !actual.Equal(expected) {
		t.Errorf("broadcastAt is %v, expected %v", actual, expected)
	}
	if actual.String() == actual.Round(0).String() {
		t.Errorf("broadcastAt is %v, expected a monotonic reading", actual)
	}
}
