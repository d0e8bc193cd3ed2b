package light

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// newStandbyOrder returns the order of the standby of hospital among 60 validators, of which the first downCount are
// unreachable.
func newStandbyOrder(hospital, downCount int) *sourceOrder {
	members := &membership.Membership{}
	for index := range byte(60) {
		standby := membership.Standby{Key: identity.PublicKey{index, 2}}
		members.Hospitals = append(members.Hospitals,
			membership.Hospital{Key: identity.PublicKey{index, 1}, Standby: standby})
	}
	committee := membership.NewCommittee(wire.Digest{}, membership.FirstEpoch, members.Hospitals)
	standby := &Node{
		self: members.Hospitals[hospital].Standby.Key, trust: &trust{verifier: auditlog.NewVerifier(committee)},
		context: &round.Context{Membership: members, Directory: membership.NewDirectory(members)},
	}
	standby.peers = peers.NewTable(fixedClock{}, standby.self, 1)
	for _, key := range committee.Keys[downCount:] {
		standby.peers.Record(key, peers.Status{Echo: peers.Echo{IsHeard: true}})
	}
	return &sourceOrder{light: standby}
}

// fixedClock implements only the clock of host.Host.
type fixedClock struct{ host.Host }

func (fixedClock) Now() time.Time { return time.Unix(1, 0) }

func TestStandbyAsksItsOwnValidatorFirstAndDemotedOnesLast(t *testing.T) {
	order := newStandbyOrder(30, 19)
	order.demoteSource(identity.PublicKey{40, 1})
	if sources := order.listSources(); sources[0][0] != 30 || sources[40][0] != 40 {
		t.Errorf("the first and last sources are %d and %d, expected 30 and 40", sources[0][0], sources[40][0])
	}
}

func TestStandbysOfFailedValidatorsAskDifferentOnes(t *testing.T) {
	const downCount = 19
	isAsked := map[identity.PublicKey]bool{}
	for hospital := range downCount {
		isAsked[newStandbyOrder(hospital, downCount).listSources()[0]] = true
	}
	if len(isAsked) != downCount {
		t.Errorf("%d validators are asked first, expected %d", len(isAsked), downCount)
	}
}
