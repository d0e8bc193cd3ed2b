package node

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// updateStatistics notes the events that are not on the ledger.
func (node *Node) updateStatistics() {
	node.participations.Update(node.state.Committee, false)
	node.recorder.WatchQuorum()
	if roles := node.roleManager.roles; roles != nil && roles.timer != nil {
		node.recorder.RecordTimer(roles.phase, roles.timer.GetDueTime(), roles.timer.ListHolds())
	}
	node.recorder.RecordServedResults(func(result *auditlog.RoundResult, logIndex int64) bool {
		hasArtifacts := result.Outcome != auditlog.OutcomePublished ||
			node.artifacts.Has(result.AggregateDigest) && node.artifacts.Has(result.ModelDigest)
		return hasArtifacts && node.isCertified(logIndex)
	})
}

// GetStatus returns the validator's view of the ledger. The caller owns the result.
func (node *Node) GetStatus() *protocol.Status {
	state := node.state
	ledgerStatus := node.ledger.GetStatus()
	_, checkpointSize := node.certifier.GetLatest()
	status := &protocol.Status{
		IsReady:        node.IsReady(),
		IsIsolated:     node.hasCaughtUp() && !node.IsReady(),
		Time:           node.Host.Now(),
		Epoch:          state.Domain.Epoch,
		View:           ledgerStatus.View,
		Height:         state.Height,
		Leader:         ledgerStatus.Leader,
		Quorum:         state.Committee.GetQuorum(),
		Round:          state.Domain.Round,
		Phase:          state.Phase,
		LogSize:        state.Frontier.Size,
		CheckpointSize: checkpointSize,
	}
	if terms := state.Study.Terms; terms != nil {
		status.Study = terms.Name
	}
	verifier := node.certifier.GetVerifier()
	status.TrustedEpoch, status.Fingerprint = verifier.GetEpoch(), verifier.ComputeFingerprint()
	if node.history.conflict != nil {
		status.Conflict = node.history.conflict.Reason
	} else if !node.catchup.IsReturning() {
		status.ConfirmedEpoch = node.catchup.GetReportedEpoch()
	}
	for _, hospital := range membership.ListValidators(state.Membership.Hospitals) {
		peer := node.peers.GetStatus(hospital.Key)
		if hospital.Key == node.self {
			status.Hospital = hospital.Name
			peer = node.heartbeats.getPeerStatus()
		}
		status.Peers = append(status.Peers, protocol.PeerHealth{
			Hospital:        hospital.Name,
			IsConnected:     node.peers.IsConnected(hospital.Key),
			Round:           peer.Round,
			Height:          peer.Height,
			ProtocolVersion: node.peerVersions[hospital.Key].version,
			Standby:         node.getStandbyHealth(&hospital),
		})
	}
	status.Link = statistics.DescribeLink(node.Host.GetLinkRates(), state.Context, node.self)
	status.IsKeyRejected = node.peers.IsKeyRejected(state.Committee)
	status.HasDeparted = node.roleManager.departure.isDeparted
	status.Privacy = string(state.Study.Settings.GetPrivacy())
	status.PrivacyObstacle = state.Study.DescribePrivacyObstacle(status.Hospital)
	status.PrivacyBudget = state.GetBudget()
	status.Uncharged = state.StudyState.GetUncharged(&state.Study.Settings)
	status.UpdateBits, status.PackingObstacle = state.Study.DescribePacking()
	status.UpgradeHalt = node.describeUpgradeHalt()
	status.HasLostLedger = node.firstStart.hasLostLedger
	status.AwaitedHospitals = node.listAwaitedHospitals()
	status.IsBlockMissing = node.ledger.IsBlockMissing()
	roles := node.roleManager.roles
	if roles != nil && roles.phase == protocol.PhaseRecovery && roles.aggregator.HasEvidenceOfLoss() {
		_, status.RoundFailsAt = roles.timer.GetWindow()
	}
	if roles != nil {
		status.Transfers = roles.gateway.ListTransfers()
	}
	status.Transfers = append(status.Transfers, node.catchup.Downloads.ListTransfers()...)
	status.MissingEntryCount = node.log.CountMissing()
	status.MissingArtifactCount = len(node.listMissingArtifacts())
	status.IsModelMissing = node.isInputMissing(state.StudyState.Model)
	status.IsOptimizerStateMissing = state.StudyState.OptimizerState != wire.Digest{} &&
		node.isInputMissing(state.StudyState.OptimizerState)
	node.addOtherStudiesInputs(status)
	status.IsShareKeyMissing = roles != nil && roles.custodian.ShareKey == nil
	status.Rounds = node.recorder.ListRounds()
	return status
}

// addOtherStudiesInputs names the studies outside the round whose next round would lack its model or optimizer state.
func (node *Node) addOtherStudiesInputs(status *protocol.Status) {
	manager := &node.roleManager
	isMissing := func(digest wire.Digest) bool {
		isPending := node.artifacts.IsWriting(digest) ||
			manager.finishing != nil && slices.Contains(manager.finishingDigests, digest)
		return digest != wire.Digest{} && !node.artifacts.Has(digest) && !isPending
	}
	for _, view := range node.state.Snapshot.ListStudies() {
		if view.Membership.IsEnded || view.Membership.GetID() == node.state.Study.GetID() {
			continue
		}
		if isMissing(view.Model) {
			status.StudiesWithoutModel = append(status.StudiesWithoutModel, view.Membership.GetName())
		}
		if isMissing(view.OptimizerState) {
			status.StudiesWithoutOptimizerState = append(status.StudiesWithoutOptimizerState, view.Membership.GetName())
		}
	}
}

// isInputMissing reports that the validator neither has nor is computing the round's input artifact with digest.
func (node *Node) isInputMissing(digest wire.Digest) bool {
	return !node.artifacts.Has(digest) && !node.artifacts.IsWriting(digest) && node.roleManager.finishing == nil
}

// describeDelays returns the part of a heartbeat that tells the peers' monitoring why this validator is slow. Both
// arguments may be nil.
func describeDelays(isDiskStalled func() bool, current *roles) (status peers.Status) {
	status.IsDiskStalled = isDiskStalled != nil && isDiskStalled()
	if current != nil && current.gateway != nil && current.timer.IsDue() {
		if hospital, isFound := current.gateway.FindServedHospital(); isFound {
			status.ServedHospitalNumber = uint32(hospital) + 1
		}
	}
	return status
}
