package node

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// submitUpgrade makes the ledger order a payload of the current version, which ends the migration. It waits for the
// proof of the epoch, because the end of the round also ends the access of the departed validators.
func (manager *roleManager) submitUpgrade() {
	if !manager.isEpochUnproven() {
		manager.ledger.Submit(protocol.PayloadUpgrade, wire.Encode(protocol.Upgrade{}))
	}
}

// endMigratedRound opens the round after one of an earlier version, and returns the committee if that starts an epoch.
func (node *Node) endMigratedRound(next *round.Snapshot) *identity.Committee {
	node.openRound(next)
	if !node.state.IsMigrating() {
		node.Logger.Info("the ledger is upgraded", "protocol", wire.Version, "round", next.Domain.Round)
	}
	if next.StartsEpoch() {
		return node.state.Committee
	}
	return nil
}

// deleteLegacyShares deletes the shares and shards that an earlier version left. The upgrade fails their
// round or opens it again, so they are never used.
func (node *Node) deleteLegacyShares() {
	if node.state.IsMigrating() {
		custody.DeleteEndedRounds(node.Store, node.state.Domain.Round+1)
	}
}
