package node

import (
	"bytes"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// A quorum of validators that have lost their data would begin a second history from the genesis file. Such a
// validator therefore answers no request of the restart rule until it has the ledger again. It completes that rule,
// and signs, only with answers from validators that have the ledger or have never run.

// lostLedgerKey is true while the store holds the genesis state only because the data was lost.
var lostLedgerKey = store.NewKey("node/v2/lost-ledger")

// detectLostLedger precedes the first write of a snapshot, so that a restart finds either no snapshot or the record.
func (node *Node) detectLostLedger() {
	_, hasSnapshot := node.Store.Get(snapshotKey)
	stored, _ := node.Store.Get(lostLedgerKey)
	wasLostBefore := bytes.Equal(stored, wire.Encode(true))
	node.setLostLedger(node.IsFirstStartForbidden && (!hasSnapshot || wasLostBefore))
	if node.hasLostLedger {
		node.Logger.Warn("the data directory holds no ledger, but the key is not new; waiting for a peer that has it")
	}
}

func (node *Node) setLostLedger(hasLostLedger bool) {
	node.hasLostLedger = hasLostLedger
	node.Store.Write(new(store.Batch).Set(lostLedgerKey, wire.Encode(hasLostLedger)))
}

func (node *Node) updateLostLedger() {
	if node.hasLostLedger && (node.state.Height > 0 || node.ledger.IsReady()) {
		node.setLostLedger(false)
	}
	if forbid := node.ForbidFirstStart; forbid != nil && node.state.Height > 0 {
		node.ForbidFirstStart = nil
		if err := forbid(); err != nil {
			panic(&store.Failure{Operation: "record the first block in the validator directory", Cause: err})
		}
	}
}

// isUnanswerable reports a request that a validator without its ledger must ignore.
func (node *Node) isUnanswerable(kind wire.Kind) bool {
	return node.hasLostLedger && kind == consensus.KindRecoveryRequest
}
