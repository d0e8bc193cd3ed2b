package node

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/peers"
	"tavora.example/fedledger/internal/round"
)

// clockHost implements only the clock of host.Host.
type clockHost struct {
	host.Host
	now time.Time
}

func (clock *clockHost) Now() time.Time { return clock.now }

func TestStandbyThatStallsWithinAPhaseIsIsolated(t *testing.T) {
	clock := &clockHost{now: time.Unix(1, 0)}
	committee := &identity.Committee{Keys: []identity.PublicKey{{1}, {2}, {3}, {4}}}
	standby := &Node{
		Config: Config{Host: clock},
		state:  &round.State{Context: &round.Context{Committee: committee}},
		peers:  peers.NewTable(clock, identity.PublicKey{}, 1),
		access: &Access{standbyOf: &membership.Hospital{}},
		roles:  &roles{},
	}
	for elapsed := time.Duration(0); elapsed < 2*peers.ContactTimeout; elapsed += time.Second {
		for _, key := range committee.Keys {
			standby.peers.Record(key, peers.Status{Height: 1})
		}
		standby.updateLag()
		if expected := elapsed > peers.ContactTimeout; standby.isIsolatedStandby() != expected {
			t.Fatalf("isIsolatedStandby() = %v after %v, expected %v", !expected, elapsed, expected)
		}
		clock.now = clock.now.Add(time.Second)
	}
}
