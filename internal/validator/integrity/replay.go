package integrity

import (
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/node"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
)

// ReplayBlocks returns the state in which a validator would start on records, or nil if they hold no snapshot. The
// stored snapshot and log can be behind that state, because only the blocks are synced at once. foundingManifest is
// nil without a genesis file, and a rollback that needs it then counts as refused.
func ReplayBlocks(records store.Store, foundingManifest *model.Manifest) (_ *round.State, err error) {
	defer store.RecoverFailure(&err)
	snapshot, err := node.ReadSnapshot(records)
	if err != nil || snapshot == nil {
		return nil, err
	}
	state, _ := round.Open(snapshot)
	block := ledger.ReadNextBlock(records, state.Committee, snapshot.Height, snapshot.Anchor)
	for block != nil {
		state.Governance.SetFoundingManifest(foundingManifest)
		_, next := state.ExecuteBlock(block)
		if next != nil {
			state, _ = round.Open(next)
		}
		block = ledger.ReadNextBlock(records, state.Committee, block.Height, block.Anchor)
	}
	return state, nil
}
