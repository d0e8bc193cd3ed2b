package light

import (
	"math/rand/v2"
	"reflect"
	"slices"

	"tavora.example/fedledger/internal/identity"
)

// sourceOrder decides which validators a reader asks first.
type sourceOrder struct {
	light *Node
	// demoted lists the validators that have answered late or falsely, the latest last.
	demoted []identity.PublicKey
}

// listSources returns the reachable validators in order of preference.
func (order *sourceOrder) listSources() []identity.PublicKey {
	light := order.light
	sources := slices.Clone(light.trust.verifier.GetCommittee().Keys)
	sources = slices.DeleteFunc(sources, func(key identity.PublicKey) bool {
		return !light.peers.IsReachable(key) || light.peers.GetStatus(key).Round+1 < light.context.Domain.Round
	})
	if len(sources) == 0 {
		return nil
	}
	// The first choice divides the hospitals evenly among the validators. The others follow in an order that differs
	// between gateways, or adjacent faulty validators would cost f timeouts and give their successor all their load.
	self, _ := light.context.FindGateway(light.self)
	hospital := self.GetHospital()
	own := order.getHospitalKey()
	assigned := sources[int(hospital)%len(sources)]
	rand.New(rand.NewChaCha8(light.self)).Shuffle(len(sources), reflect.Swapper(sources))
	sources = moveToFront(moveToFront(sources, assigned), own)
	ranks := make(map[identity.PublicKey]int, len(sources))
	for _, key := range sources {
		ranks[key] = slices.Index(order.demoted, key)
		// A validator that has just failed stays reachable for seconds, and that is when a standby is needed.
		if order.isBehind(key) {
			ranks[key] = len(order.demoted)
		}
	}
	slices.SortStableFunc(sources, func(left, right identity.PublicKey) int { return ranks[left] - ranks[right] })
	return sources
}

// getHospitalKey returns the key of a standby's own validator, or that of a member's first gateway.
func (order *sourceOrder) getHospitalKey() identity.PublicKey { return order.light.getHospital().Key }

func moveToFront(keys []identity.PublicKey, key identity.PublicKey) []identity.PublicKey {
	index := slices.Index(keys, key)
	if index < 0 {
		return keys
	}
	return slices.Insert(slices.Delete(keys, index, index+1), 0, key)
}

// isBehind reports whether validator has yet to state the latest round or event that the process knows.
func (order *sourceOrder) isBehind(validator identity.PublicKey) bool {
	light := order.light
	if roundNumber, _ := light.getPosition(); light.roles == nil || light.claimedRound > roundNumber {
		return light.peers.GetStatus(validator).Round < light.claimedRound
	}
	return !light.follower.hasReported(validator, light.context.Domain.Round, light.roles.eventCount)
}

// demoteSource makes a faulty validator cost one timeout, instead of one for each query.
func (order *sourceOrder) demoteSource(key identity.PublicKey) {
	isSame := func(other identity.PublicKey) bool { return other == key }
	order.demoted = append(slices.DeleteFunc(order.demoted, isSame), key)
}
