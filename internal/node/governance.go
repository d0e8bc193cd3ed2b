package node

import (
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// submissionPosition identifies a governance.Submission of this validator, of which one is in progress at a time.
type submissionPosition struct {
	round uint64
	index int
}

// submitAction submits action unless another is in progress. The caller repeats the call until it sees the effect,
// because a submission is void once its round has ended.
func (node *Node) submitAction(nonce wire.Digest, action *governance.Action) {
	position := submissionPosition{
		round: node.state.Domain.Round,
		index: node.state.Governance.GetActionCount(node.roles.self.GetHospital()),
	}
	if position != node.submitted && position.index < governance.MaxActionsPerRound {
		node.submitted = position
		submission := governance.Submission{Index: position.index, Nonce: nonce, Action: *action}
		node.ledger.Submit(protocol.PayloadGovernance, wire.Encode(submission))
	}
}

// recordActionOutcomes runs after each block, since the block may also end the round and its outcomes with it.
func (node *Node) recordActionOutcomes() {
	if node.roles == nil {
		return
	}
	for task := range node.iterateOperatorTasks {
		hospital := cmp.Or(task.member, new(node.roles.self.GetHospital()))
		outcome, isFound := node.state.Governance.FindOutcome(*hospital, task.nonce)
		if isFound && task.outcome == nil {
			task.outcome = &outcome
		}
	}
}

func (node *Node) iterateOperatorTasks(yield func(*operatorTask) bool) {
	for _, session := range node.waiting {
		if session.pending != nil && session.pending.task != nil && !yield(session.pending.task) {
			return
		}
	}
}

// maxPausedRoundAge ends a round of a paused ledger. Only a round's result puts an agreed time in the log, and a
// statement is final only once the log has a time after its period.
const maxPausedRoundAge = time.Hour

// updateIdleRound asks to end the round if nobody checks in, and a change is waiting or the round has reached
// maxPausedRoundAge. It reports whether the phase's timer may run.
func (node *Node) updateIdleRound() (canStartTimer bool) {
	state := node.state
	roles := node.roles
	// The departed validators are peers for this round only, so it must not end before its epoch is proven.
	if state.Phase != protocol.PhaseCheckIn || node.isEpochUnproven() {
		return false
	}
	isPausedRoundOver := state.Membership.IsPaused && node.Host.Now().Sub(state.GetTime()).Abs() >= maxPausedRoundAge
	if len(state.CheckIns) > 0 || !state.Governance.IsChangeWaiting() && !isPausedRoundOver {
		return len(state.CheckIns) > 0
	}
	isPeerBusy := node.peers.IsAnyBusy(state.ListGatewayKeys(), state.Domain.Round, state.Phase)
	isCheckInPending := isPeerBusy || roles.gateway.IsBusy() ||
		len(node.ledger.ListPending(protocol.PayloadCheckIns)) > 0
	if !isCheckInPending && node.Host.Now().Sub(node.openedAt) >= state.Governance.GetIdleTimeout() {
		roles.timer.SubmitIdleNotice()
	}
	return true
}

// isEpochUnproven reports that the previous validators have not yet certified the current ones.
func (node *Node) isEpochUnproven() bool {
	return node.certifier.GetProvenEpoch() < node.state.Domain.Epoch
}

// listArtifacts adds to the round's artifacts the proposed models that this hospital has approved or is examining.
// No other proposal costs it disk space or raises its message limit.
func (node *Node) listArtifacts() (digests []wire.Digest, maxSizeBytes int) {
	state := node.state
	addModel := func(change *governance.Change) {
		digests = append(digests, change.Model)
		maxSizeBytes = max(maxSizeBytes, change.Manifest.GetFileSize())
	}
	for task := range node.iterateOperatorTasks {
		if task.model != nil {
			addModel(task.model)
		}
	}
	digests = append(digests, state.ListArtifacts()...)
	maxSizeBytes = max(maxSizeBytes, state.MaxArtifactBytes)
	if self := state.Committee.FindIndex(node.self); self >= 0 {
		for _, proposal := range state.Governance.ListOpenProposals() {
			if proposal.Change.Kind == governance.SetModel &&
				slices.Contains(proposal.Approvers, state.Membership.Hospitals[self].Name) {
				addModel(&proposal.Change)
			}
		}
	}
	return digests, maxSizeBytes
}

func (node *Node) logDecisions(next *round.Snapshot) {
	for _, proposal := range next.Governance.Closed {
		if proposal.Round == node.state.Domain.Round {
			node.Logger.Info("proposal closed", "proposal", proposal.ID, "outcome", proposal.Outcome,
				"change", proposal.Change.String(), "reason", proposal.Reason)
		}
	}
	hasDeparted := slices.ContainsFunc(next.Departed, func(departed auditlog.EpochValidator) bool {
		return departed.Key == node.self
	})
	if hasDeparted {
		node.Logger.Warn("this validator's key has left the committee; stop it once another validator shows the "+
			"change as applied", "epoch", next.Domain.Epoch)
	}
}
