package node

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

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
	node.log.Append(frontier, entries)
	node.Logger.Debug("block executed", "height", state.Height, "round", state.Domain.Round, "phase", state.Phase,
		"has_result", next != nil, "digest", block.Digest)
	node.snapshots.executedBytes += block.SizeBytes
	node.recorder.RecordBlock()
	node.recordActionOutcomes()
	node.requestUpdate(0)
	if next == nil {
		if len(entries) > 0 {
			node.signEntries(len(entries), state.Batches[batchCount:])
		}
		return nil
	}
	if !state.IsMigrating() {
		node.Logger.Info("round ended", "round", state.Domain.Round, "study", state.Study.GetName(),
			"outcome", state.Result.Outcome, "credited", state.Result.ContributionCount,
			"dropouts", state.Result.DropoutCount, "reason", state.Result.AbortReason,
			"waits", node.recorder.GetCurrentRound().Waits)
		node.roleManager.retainAggregator(next)
		node.logDecisions(next)
	} else if next.Version == round.SnapshotVersion {
		node.Logger.Info("the ledger is upgraded", "protocol", wire.Version, "round", next.Domain.Round)
	}
	node.openRound(next)
	if next.StartsEpoch() {
		return node.state.Committee
	}
	return nil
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

func (node *Node) installSnapshot(snapshot *round.Snapshot, verifier *auditlog.Verifier) {
	if node.history.conflict != nil {
		return
	}
	node.Logger.Info("joining from a snapshot", "from_round", node.state.Domain.Round, "round", snapshot.Domain.Round)
	if node.roleManager.roles != nil {
		node.roleManager.roles.aggregator.Abandon()
	}
	node.roleManager.retainAggregator(snapshot)
	node.certifier.JumpToSnapshot(verifier)
	node.snapshots.invalidateSnapshot()
	node.openRound(snapshot)
	node.ledger.Start(node.state.Committee, snapshot.Height, snapshot.Anchor)
}

// openRound starts the round after snapshot and drops what earlier rounds no longer need.
func (node *Node) openRound(snapshot *round.Snapshot) {
	state, entry := round.Open(snapshot)
	state.Governance.SetFoundingManifest(&node.Genesis.Membership.Manifest)
	node.state = state
	node.artifacts.Manifests = listManifests(state)
	node.retained = newArtifactIndex(state)
	node.catchup.UpdateLeases()
	node.listMissingArtifacts = node.artifacts.WatchMissing(node.retained.digests)
	node.encodedTasks = map[membership.StudyID][]byte{}
	node.openedAt = node.Host.Now()
	node.taskClock.RecordTasks(state.Committee, snapshot.ListTasks())
	node.log.Append(snapshot.Frontier, [][]byte{entry})
	node.updateAccess()
	var epochIndex int64
	if snapshot.StartsEpoch() {
		epochIndex = snapshot.Frontier.Size - 1
	}
	node.certifier.SignHead(&snapshot.Certifier, &state.Frontier, epochIndex)
	node.recorder.OpenRound(state)
	if node.roleManager.roles != nil {
		node.roleManager.roles.closeRound()
		node.roleManager.startRoles()
		// A validator that replays its blocks may hold the artifacts of later rounds, so it deletes none.
		proposed, _ := node.listArtifacts()
		node.artifacts.Retain(slices.Concat(proposed, node.retained.digests, node.listDownloadedArtifacts()))
	}
	node.roleManager.deleteSecretsAfterDeparture()
	node.storeDerivedArtifacts()
	node.snapshots.storeSnapshot()
	firstKeptRound := snapshot.Domain.Round
	if snapshot.Investigation != nil && state.Committee.FindIndex(node.self) >= 0 {
		firstKeptRound-- // The investigator deletes that round's shares.
	}
	node.Host.Go(func() func() {
		custody.DeleteEndedRounds(node.Store, firstKeptRound)
		return nil
	})
}
