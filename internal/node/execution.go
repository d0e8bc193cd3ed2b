package node

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/store"
)

// retainedBlockRounds is how many ended rounds keep their blocks. A validator further behind takes a snapshot.
const retainedBlockRounds = 2

var snapshotKey = store.NewKey("node/v1/snapshot")

// application is the node as the ledger sees it.
type application struct{ *Node }

func (application) ValidatePayload(committee *identity.Committee, payload *protocol.Payload) error {
	return round.ValidatePayload(committee, payload)
}

// GetRound is one less until the upgrade, which may open the round again from a snapshot in the middle of its blocks.
// The ledger charges no payload of a future round, so its quotas start at that snapshot, as they do after a restart.
func (node application) GetRound() uint64 {
	if node.state.IsMigrating() {
		return node.state.Domain.Round - 1
	}
	return node.state.Domain.Round
}

func (node application) ExecuteBlock(block *protocol.FinalizedBlock) *identity.Committee {
	state := node.state
	frontier := node.state.Frontier.Clone()
	batchCount := len(state.Batches)
	entries, next := state.ExecuteBlock(block)
	if len(entries) > 0 {
		node.log.Append(frontier, entries)
	}
	node.Logger.Debug("block executed", "height", state.Height, "round", state.Domain.Round, "phase", state.Phase,
		"has_result", next != nil)
	node.recorder.RecordBlock()
	node.recordActionOutcomes()
	node.requestUpdate(0)
	if next == nil {
		if len(entries) > 0 {
			node.signEntries(len(entries), state.Batches[batchCount:])
		}
		return nil
	}
	if state.IsMigrating() {
		return node.endMigratedRound(next)
	}
	node.Logger.Info("round ended", "round", state.Domain.Round, "outcome", state.Result.Outcome,
		"credited", state.Result.ContributionCount, "dropouts", state.Result.DropoutCount,
		"reason", state.Result.AbortReason, "waits", node.recorder.GetCurrentRound().Waits)
	if node.roles != nil && state.Result.Outcome == auditlog.OutcomePublished {
		// The votes of other validators may have ended the round before this one has computed its artifacts.
		node.finishing = node.roles.aggregator
		if node.finishing != nil {
			node.endedSum = node.finishing.GetSentSum()
		}
	}
	node.logDecisions(next)
	node.openRound(next)
	if next.StartsEpoch() {
		return node.state.Committee
	}
	return nil
}

func (node *Node) handleValidPayload(payload *protocol.Payload) {
	if payload.Kind == protocol.PayloadRecovery && node.roles != nil {
		node.roles.aggregator.HandlePendingRecovery(payload)
	}
}

// signEntries signs the log after a block that has appended entryCount entries and credited batches.
func (node *Node) signEntries(entryCount int, batches []*round.Batch) {
	state := node.state
	var gateways []identity.PublicKey
	contributionCount := 0
	hasLightGateway := false
	for _, batch := range batches {
		commitment := batch.GetCommitment()
		contributionCount += len(commitment.Members)
		hasLightGateway = hasLightGateway || state.Committee.IsLightGateway(commitment.Gateway)
		key := state.GetGatewayKey(commitment.Gateway)
		if !slices.Contains(gateways, key) {
			gateways = append(gateways, key)
		}
	}
	// A light gateway may ask any validator for its receipts.
	if contributionCount == entryCount && !hasLightGateway {
		node.certifier.SignHeadForGateways(state.Committee, &state.Frontier, gateways)
	} else {
		node.certifier.SignHead(state.Committee, &state.Frontier, 0)
	}
}

// loadSnapshot returns the last stored snapshot, or that of the genesis file.
func (node *Node) loadSnapshot() (*round.Snapshot, error) {
	data, isFound := node.Store.Get(snapshotKey)
	if !isFound {
		snapshot, entry := round.NewGenesisSnapshot(node.Genesis)
		node.log.Append(auditlog.Frontier{}, [][]byte{entry})
		return snapshot, nil
	}
	snapshot, err := round.DecodeSnapshot(data)
	if err != nil {
		return nil, fmt.Errorf("read the stored snapshot: %w", err)
	}
	if snapshot.Domain.Ledger != node.founders.Ledger {
		return nil, fmt.Errorf("the data directory belongs to ledger %v, expected %v from the genesis file",
			snapshot.Domain.Ledger, node.founders.Ledger)
	}
	return snapshot, nil
}

func (node *Node) installSnapshot(snapshot *round.Snapshot, verifier *auditlog.Verifier) {
	if node.conflict != nil {
		return
	}
	node.Logger.Info("joining from a snapshot", "from_round", node.state.Domain.Round, "round", snapshot.Domain.Round)
	if node.roles != nil {
		node.roles.aggregator.Abandon()
	}
	node.certifier.JumpToSnapshot(verifier)
	node.stored = nil // No stored blocks lead from it to snapshot.
	node.openRound(snapshot)
	node.ledger.Start(node.state.Committee, snapshot.Height, snapshot.Anchor)
}

// openRound starts the round after snapshot and drops what earlier rounds no longer need.
func (node *Node) openRound(snapshot *round.Snapshot) {
	state, entry := round.Open(snapshot)
	node.state = state
	node.openedAt = node.Host.Now()
	node.log.Append(snapshot.Frontier, [][]byte{entry})
	node.updateAccess()
	var epochIndex int64
	if snapshot.StartsEpoch() {
		epochIndex = snapshot.Frontier.Size - 1
	}
	node.certifier.SignHead(&snapshot.Certifier, &state.Frontier, epochIndex)
	node.recorder.OpenRound(state)
	if node.roles != nil {
		node.roles.closeRound()
		node.startRoles()
		// A validator that replays its blocks may hold the artifacts of later rounds, so it deletes none.
		retained, _ := node.listArtifacts()
		node.artifacts.Retain(retained)
	}
	node.storeManifest()
	node.storeSnapshot()
	firstKeptRound := snapshot.Domain.Round
	if snapshot.Investigation != nil {
		firstKeptRound-- // The investigator deletes that round's shares.
	}
	node.Host.Go(func() func() {
		custody.DeleteEndedRounds(node.Store, firstKeptRound)
		return nil
	})
}

// storeSnapshot replaces the stored snapshot once a checkpoint covers the current one. A peer that is far behind
// accepts only a certified snapshot, and the next checkpoint may need that peer's signature. A restart also passes
// through the start of each unproven epoch again, which gets it certified.
//
// The write needs no sync: if a crash loses it, the previous snapshot and the synced blocks give the same state.
func (node *Node) storeSnapshot() {
	snapshot := node.state.Snapshot
	_, certifiedSize := node.certifier.GetLatest()
	waitsForCheckpoint := node.stored != nil && certifiedSize <= node.state.GetOpeningIndex()
	if node.stored == node.state.Context || waitsForCheckpoint {
		return
	}
	node.stored = node.state.Context
	node.Store.Write(new(store.Batch).Set(snapshotKey, node.state.SnapshotBytes))
	node.storedHeights = append(node.storedHeights, snapshot.Height)
	if len(node.storedHeights) > retainedBlockRounds {
		node.ledger.Prune(node.storedHeights[0])
		node.storedHeights = node.storedHeights[1:]
	}
}
