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
	// prefersOwnValidator keeps a standby's own validator first, so that a model enters the hospital only once.
	prefersOwnValidator bool
	// promoted lists the validators that have answered after another had not, latest first.
	promoted []identity.PublicKey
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
	own := light.context.Membership.Hospitals[hospital].Key
	preferred := append(slices.Clone(order.promoted), own, sources[int(hospital)%len(sources)])
	if order.prefersOwnValidator {
		preferred = slices.Insert(preferred, 0, own)
	}
	rand.New(rand.NewChaCha8(light.self)).Shuffle(len(sources), reflect.Swapper(sources))
	for _, key := range slices.Backward(preferred) {
		if index := slices.Index(sources, key); index >= 0 {
			sources = slices.Insert(slices.Delete(sources, index, index+1), 0, key)
		}
	}
	return sources
}

// promoteSource makes a faulty validator cost one timeout, instead of one for each query.
func (order *sourceOrder) promoteSource(key identity.PublicKey) {
	isSame := func(other identity.PublicKey) bool { return other == key }
	order.promoted = slices.Insert(slices.DeleteFunc(order.promoted, isSame), 0, key)
}
