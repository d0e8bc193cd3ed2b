package node

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
)

// retainedStatisticsCount is the number of rounds in a status.
const retainedStatisticsCount = 32

type roundRecord struct {
	protocol.RoundStatistics
	firstViewChangeCount uint64
	// result is nil until the round ends. resultIndex is its index in the log.
	result      *auditlog.RoundResult
	resultIndex int64
}

func (node *Node) getCurrentRecord() *roundRecord { return node.statistics[len(node.statistics)-1] }

func (node *Node) beginStatistics() {
	record := &roundRecord{
		RoundStatistics: protocol.RoundStatistics{Round: node.state.Domain.Round, OpenedAt: node.Host.Now()},
	}
	for _, count := range node.state.Directory.GetEligibleCounts() {
		record.EligibleCount += count
	}
	if len(node.statistics) > 0 {
		record.firstViewChangeCount = node.ledger.GetStatus().ViewChangeCount
	}
	node.statistics = append(node.statistics, record)
	excessCount := max(0, len(node.statistics)-retainedStatisticsCount)
	node.statistics = node.statistics[excessCount:]
}

// recordProgress notes what the last block changed.
func (node *Node) recordProgress() {
	record := node.getCurrentRecord()
	state := node.state
	now := node.Host.Now()
	if len(state.CheckIns) > record.RosterCount {
		record.RosterCount = len(state.CheckIns)
		record.LastCheckInAt = now
	}
	if state.Roster != nil {
		record.RosterCount = len(state.Roster.Members) // A verdict may have removed check-ins.
	}
	if state.CountCredits() > record.CreditedCount {
		record.CreditedCount = state.CountCredits()
		record.LastCreditAt = now
	}
	setOnce(&record.RosterAt, now, state.Roster != nil)
	setOnce(&record.ClosedAt, now, state.Phase == protocol.PhaseRecovery || state.Result != nil)
	record.BatchCount = len(state.Batches)
	record.OrderedBytes = state.OrderedBytes
	record.RecoveryMessageCount = state.CountRecoveryMessages()
	record.ViewChangeCount = node.ledger.GetStatus().ViewChangeCount - record.firstViewChangeCount
	if state.Result != nil {
		record.result = state.Result
		record.resultIndex = state.ResultIndex
		record.Outcome = state.Result.Outcome
		record.EndedAt = now
		record.IsInvestigated = state.Result.IsInvestigated
	}
	if count := len(node.statistics); state.Investigation != nil && !state.Investigation.IsOpen() && count > 1 {
		previous := node.statistics[count-2]
		if previous.Round+1 == record.Round && previous.InvestigatedAt.IsZero() {
			previous.InvestigatedAt = now
			previous.RecoveryMessageCount += state.Investigation.CountReleases()
		}
	}
}

// updateStatistics notes the events that are not on the ledger.
func (node *Node) updateStatistics() {
	if roles := node.roles; roles != nil && roles.timer != nil {
		record := node.getCurrentRecord()
		setOnce(&record.CheckInDueAt, roles.timer.GetDueTime(), roles.phase == protocol.PhaseCheckIn)
		setOnce(&record.SubmitDueAt, roles.timer.GetDueTime(), roles.phase == protocol.PhaseSubmit)
	}
	for _, record := range node.statistics {
		if result := record.result; result != nil && record.ServedAt.IsZero() {
			hasArtifacts := result.Outcome != auditlog.OutcomePublished ||
				(node.isStandby() || node.artifacts.Has(result.AggregateDigest)) &&
					node.artifacts.Has(result.ModelDigest)
			setOnce(&record.ServedAt, node.Host.Now(), hasArtifacts && node.isCertified(record.resultIndex))
		}
	}
}

func setOnce(target *time.Time, value time.Time, isReached bool) {
	if isReached && target.IsZero() {
		*target = value
	}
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
	if node.conflict != nil {
		status.Conflict = node.conflict.Reason
	} else if !node.catchup.IsReturning() {
		status.ConfirmedEpoch = node.catchup.GetReportedEpoch()
	}
	for _, hospital := range state.Membership.Hospitals {
		peer := node.peers.GetStatus(hospital.Key)
		if hospital.Key == node.self {
			status.Hospital = hospital.Name
			peer = node.getPeerStatus()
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
	if node.isStandby() {
		status.IsStandby = true
		status.Hospital = node.access.standbyOf.Name
	}
	rates := node.Host.GetLinkRates()
	status.Link = protocol.LinkStatus{
		SendBytesPerSecond:    uint64(rates.Send / host.UsableShare),
		ReceiveBytesPerSecond: uint64(rates.Receive / host.UsableShare),
		IsSendMeasured:        rates.IsSendMeasured,
		IsReceiveMeasured:     rates.IsReceiveMeasured,
	}
	status.HasLostLedger = node.hasLostLedger
	status.Rounds = slices.Grow(status.Rounds, len(node.statistics))
	for _, record := range node.statistics {
		status.Rounds = append(status.Rounds, record.RoundStatistics)
	}
	return status
}
