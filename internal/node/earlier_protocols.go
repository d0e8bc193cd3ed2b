package node

import (
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// submitUpgrade makes the ledger order a payload of the current version, which ends the migration. It waits for the
// proof of the epoch, because the end of the round also ends the access of the departed validators.
func (manager *roleManager) submitUpgrade() {
	if !manager.isEpochUnproven() {
		manager.ledger.Submit(protocol.PayloadUpgrade, wire.Encode(protocol.Upgrade{}))
	}
}

// deleteLegacyShares deletes the shares and shards that an earlier version left. The upgrade fails their
// round or opens it again, so they are never used.
func (node *Node) deleteLegacyShares() {
	if node.state.IsMigrating() {
		custody.DeleteEndedRounds(node.Store, node.state.Domain.Round+1)
	}
}
