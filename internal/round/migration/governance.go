package migration

import (
	"bytes"
	"errors"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/wire"
)

const (
	maxActionsPerRound = 64
	maxOpenProposals   = 8
)

// errRefused stands for each refusal whose text never reached the log: that of an action, or of a change that is
// invalid in every state and so never became a proposal.
var errRefused = errors.New("refused by the rules of a legacy version")

func (round *Round) executeSubmission(hospital int, submitted *submission) {
	if count := round.actionCounts[hospital]; submitted.Index != count || count == maxActionsPerRound {
		return
	}
	round.actionCounts[hospital]++
	name := round.members.Hospitals[hospital].Name
	switch requested := &submitted.Action; {
	case requested.Propose != nil:
		round.openProposal(name, requested.Propose)
	case requested.Approve != 0:
		round.approveProposal(name, requested)
	case requested.Withdraw != 0:
		open := round.findOpenProposal(requested.Withdraw)
		if open != nil && open.Proposer == name && !open.IsApproved(round.members) {
			open.Outcome = auditlog.OutcomeWithdrawn
		}
	default:
		round.applyOwnAction(name, requested)
	}
}

func (round *Round) openProposal(proposer string, proposed *governance.Motion) {
	openCount := 0
	for _, other := range round.governance.Open {
		if other.Proposer != proposer {
			continue
		}
		isRepeated := other.Outcome == "" && bytes.Equal(wire.Encode(other.Motion), wire.Encode(proposed))
		isSecondPin := other.Change.Kind == governance.PinModel && proposed.Change.Kind == governance.PinModel
		if isRepeated || isSecondPin || other.Change.ReplacesModel() && proposed.Change.ReplacesModel() {
			return
		}
		openCount++
	}
	_, err := round.applyChange(round.nextMembers, proposed.Change)
	if err != nil || openCount >= maxOpenProposals || !round.hasTarget(&proposed.Change) {
		return
	}
	round.governance.ProposalCount++
	id := round.governance.ProposalCount
	opened := governance.Proposal{Motion: *proposed, ID: id, Proposer: proposer, Approvers: []string{proposer}}
	round.governance.Open = append(round.governance.Open, opened)
	round.appendEntry(auditlog.Proposal{
		Header: round.newHeader(auditlog.TypeProposal), Proposal: id, Hospital: proposer,
		Change: auditlog.FormatEntry(proposed.Change), Expires: proposed.GetExpiry(),
	})
}

// hasTarget reports whether the model or the investigation that proposed names, if any, exists.
func (round *Round) hasTarget(proposed *governance.Change) bool {
	switch proposed.Kind {
	case governance.PinModel:
		hasDigest := func(retained retainedModel) bool { return retained.Digest == proposed.Model }
		return slices.ContainsFunc(round.start.listModels(), hasDigest)
	case governance.RollBack:
		return findRollbackTarget(round.start.listModels(), proposed) != nil
	case cancelInvestigation:
		hasRound := func(open *investigation) bool { return open.Round == proposed.Round }
		return slices.ContainsFunc(round.investigations.Open, hasRound)
	}
	return true
}

func (round *Round) approveProposal(approver string, requested *action) {
	open := round.findOpenProposal(requested.Approve)
	if open == nil || slices.Contains(open.Approvers, approver) {
		return
	}
	if round.isVersion1() || requested.ProposalDigest == open.ComputeDigest() {
		open.Approvers = append(open.Approvers, approver)
		round.appendEntry(auditlog.Approval{
			Header: round.newHeader(auditlog.TypeApproval), Proposal: open.ID, Hospital: approver,
		})
	}
}

func (round *Round) findOpenProposal(id uint64) *governance.Proposal {
	if open := governance.FindProposal(round.governance.Open, id); open != nil && open.Outcome == "" {
		return open
	}
	return nil
}

func (round *Round) isChangeWaiting() bool {
	isDecided := func(open governance.Proposal) bool { return open.Outcome != "" || open.IsApproved(round.members) }
	return round.nextMembers != round.members || slices.Contains(round.actionCounts, maxActionsPerRound) ||
		slices.ContainsFunc(round.governance.Open, isDecided)
}
