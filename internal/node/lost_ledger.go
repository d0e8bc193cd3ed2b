package node

import (
	"bytes"

	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

// A quorum of validators that have lost their data would begin a second history from the genesis file. Such a
// validator therefore answers no request of the restart rule until it has the ledger again. It completes that rule,
// and signs, only with answers from validators that have the ledger or have never run.

// lostLedgerKey is true while the store holds the genesis state only because the data was lost.
var lostLedgerKey = store.NewKey("node/v2/lost-ledger")

// firstStartGuard tells a validator that has lost its data from a new one.
type firstStartGuard struct {
	*replica
	// hasLostLedger equals the record at lostLedgerKey.
	hasLostLedger         bool
	hasRecordedFirstBlock bool
}

// detectLostLedger precedes the first write of a snapshot, so that a restart finds either no snapshot or the record.
func (guard *firstStartGuard) detectLostLedger() {
	_, hasSnapshot := guard.Store.Get(snapshotKey)
	stored, _ := guard.Store.Get(lostLedgerKey)
	wasLostBefore := bytes.Equal(stored, wire.Encode(true))
	hasLostLedger := guard.IsFirstStartForbidden && (!hasSnapshot || wasLostBefore)
	if hasLostLedger || wasLostBefore {
		// The validator stays restored after a peer has supplied a ledger, because that one may be old too.
		ledger.SetRestored(guard.Store, hasLostLedger)
	}
	guard.setLostLedger(hasLostLedger)
	if guard.hasLostLedger {
		guard.Logger.Warn("the data directory holds no ledger, but the key is not new; waiting for a peer that has it")
	}
}

func (guard *firstStartGuard) setLostLedger(hasLostLedger bool) {
	guard.hasLostLedger = hasLostLedger
	guard.Store.Write(new(store.Batch).Set(lostLedgerKey, wire.Encode(hasLostLedger)))
}

func (guard *firstStartGuard) updateLostLedger() {
	if guard.hasLostLedger && (guard.state.Height > 0 || guard.ledger.IsReady()) {
		guard.setLostLedger(false)
	}
	if guard.ForbidFirstStart != nil && !guard.hasRecordedFirstBlock && guard.state.Height > 0 {
		guard.hasRecordedFirstBlock = true
		err := guard.ForbidFirstStart()
		if err != nil {
			panic(&store.Failure{Operation: "record the first block in the validator directory", Cause: err})
		}
	}
}

// isUnanswerable reports a request that a validator without its ledger must ignore.
func (guard *firstStartGuard) isUnanswerable(kind wire.Kind) bool {
	return guard.hasLostLedger && kind == consensus.KindRecoveryRequest
}
