package ledger

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/membership"
)

// A light gateway, which is a member's or a standby, takes no part in consensus. It submits payloads under its own
// author index. Its key and index can change in any round, whereas a validator's change with the epoch.

func (instance *instance) isLightGateway(author int) bool {
	return author >= len(instance.committee.Keys)
}

// findAuthor returns the index of the validator or the light gateway that has key in the current round, or -1.
func (instance *instance) findAuthor(key identity.PublicKey) int {
	index := instance.committee.FindIndex(key)
	if index >= 0 {
		return index
	}
	return membership.FindLightGateway(instance.ledger.config.GetHospitals(), key)
}

// getAuthorKey returns the key that author has in the current round. It is zero for a gateway that is not enrolled.
func (instance *instance) getAuthorKey(author int) identity.PublicKey {
	if instance.isLightGateway(author) {
		return membership.GetGatewayKey(instance.ledger.config.GetHospitals(), identity.GatewayIndex(author))
	}
	return instance.committee.Keys[author]
}

// isAuthorKeyUnknown reports that entry cannot be validated before its round has opened here. An honest leader proposes
// it only after that, so a validator that lags merely votes later.
func (instance *instance) isAuthorKeyUnknown(entry *mempool.Entry) bool {
	isCertified := instance.chain.certifiedDigests[entry.Digest]
	return instance.isLightGateway(int(entry.Payload.Author)) && entry.Payload.Round > instance.round && !isCertified
}

// resumeEarlyEntries queues the entries that have waited for their author's key and no longer need to.
func (instance *instance) resumeEarlyEntries() {
	queue := &instance.validation
	var waiting []*mempool.Entry
	for _, entry := range queue.earlyEntries {
		switch {
		case !instance.isHeld(entry):
			// startValidation would return it to earlyEntries, and each such pass starts a job.
		case instance.isAuthorKeyUnknown(entry):
			waiting = append(waiting, entry)
		default:
			queue.entries = append(queue.entries, entry)
		}
	}
	queue.earlyEntries = waiting
}

// ForgetPeer drops what is known about a removed gateway, so that a hospital cannot fill the memory with new keys.
func (ledger *Ledger) ForgetPeer(key identity.PublicKey) {
	delete(ledger.peers.byKey, key)
	ledger.peers.order = slices.DeleteFunc(ledger.peers.order, func(known *peer) bool { return known.key == key })
}
