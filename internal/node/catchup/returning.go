package catchup

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
)

// IsReturning reports that the validator has been out of contact with a stale state, and that its peers have not yet
// had the time to prove a later epoch. Blocks that it received now could come from the keys of an ended one.
func (service *Service) IsReturning() bool {
	return !service.hasAskedPeers && service.IsStateStale()
}

// updateReturning starts the wait of a returning validator at its first peer's heartbeat. A wait that started with the
// process could end before the network is up.
func (service *Service) updateReturning() {
	isOther := func(key identity.PublicKey) bool { return key != service.Self }
	isConnected := func(key identity.PublicKey) bool { return isOther(key) && service.Peers.IsConnected(key) }
	sources := service.ListSources()
	isIsolated := slices.ContainsFunc(sources, isOther) && !slices.ContainsFunc(sources, isConnected)
	if isIsolated && service.IsStateStale() {
		service.hasAskedPeers = false
		service.startedAt = service.Host.Now()
	} else if !service.hasAskedPeers {
		// A validator that made contact in time does not begin to wait, and miss a phase, when its state turns stale.
		service.hasAskedPeers = !service.IsStateStale() || !service.isHistoryAwaited()
	}
}
