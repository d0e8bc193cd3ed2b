package migration

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

const (
	maxActionsPerRound = 64
	maxOpenProposals   = 8
)

// errRefused stands for each refusal whose text never reached the log: that of an action, or of a change that is
// invalid in every state and so never became a proposal.
var errRefused = errors.New("refused by the rules of a legacy version")

type governanceState struct {
	ProposalCount  uint64
	Open, Closed   []proposal
	ShareKeyTimes  map[string]int64
	IdleRoundCount uint64
}

type motion struct {
	Change            change `json:"change"`
	ExpiresUnixMillis int64  `json:"expires_unix_millis"`
}

type proposal struct {
	motion
	ID        uint64   `json:"id"`
	Proposer  string   `json:"proposer"`
	Approvers []string `json:"approvers"`
	Outcome   string   `json:"outcome,omitempty"`
	Reason    string   `json:"reason,omitempty"`
	Round     uint64   `json:"round,omitempty"`
}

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
		if open != nil && open.Proposer == name && !round.isApproved(*open) {
			open.Outcome = auditlog.OutcomeWithdrawn
		}
	default:
		round.applyOwnAction(hospital, requested)
	}
}

func (round *Round) openProposal(proposer string, proposed *motion) {
	openCount := 0
	for _, other := range round.governance.Open {
		if other.Proposer != proposer {
			continue
		}
		isRepeated := other.Outcome == "" && bytes.Equal(wire.Encode(other.motion), wire.Encode(proposed))
		isSecondPin := other.Change.Kind == pinModel && proposed.Change.Kind == pinModel
		if isRepeated || isSecondPin || other.Change.replacesModel() && proposed.Change.replacesModel() {
			return
		}
		openCount++
	}
	_, err := round.applyChange(round.nextMembers, &proposed.Change)
	if err != nil || openCount >= maxOpenProposals || !round.hasTarget(&proposed.Change) {
		return
	}
	round.governance.ProposalCount++
	id := round.governance.ProposalCount
	opened := proposal{motion: *proposed, ID: id, Proposer: proposer, Approvers: []string{proposer}}
	round.governance.Open = append(round.governance.Open, opened)
	round.appendEntry(auditlog.Proposal{
		Header: round.newHeader(auditlog.TypeProposal), Proposal: id, Hospital: proposer,
		Change: auditlog.FormatEntry(proposed.Change), Expires: time.UnixMilli(proposed.ExpiresUnixMillis).UTC(),
	})
}

// hasTarget reports whether the model or the investigation that proposed names, if any, exists.
func (round *Round) hasTarget(proposed *change) bool {
	switch proposed.Kind {
	case pinModel:
		hasDigest := func(retained retainedModel) bool { return retained.Digest == proposed.Model }
		return slices.ContainsFunc(round.start.listModels(), hasDigest)
	case rollBack:
		return slices.ContainsFunc(round.start.listModels(), proposed.restoresModel)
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
	approved := open.motion
	approved.Change.Manifest = nil
	digest := wire.Domain{}.Hash("governance-proposal", open.ID, open.Proposer, approved)
	if round.isVersion1() || requested.ProposalDigest == digest {
		open.Approvers = append(open.Approvers, approver)
		round.appendEntry(auditlog.Approval{
			Header: round.newHeader(auditlog.TypeApproval), Proposal: open.ID, Hospital: approver,
		})
	}
}

func (round *Round) findOpenProposal(id uint64) *proposal {
	for index, open := range round.governance.Open {
		if open.ID == id && open.Outcome == "" {
			return &round.governance.Open[index]
		}
	}
	return nil
}

func (round *Round) isApproved(open proposal) bool {
	return len(open.Approvers) >= round.committee.GetQuorum()
}

func (round *Round) isChangeWaiting() bool {
	isDecided := func(open proposal) bool { return open.Outcome != "" || round.isApproved(open) }
	return round.nextMembers != round.members || slices.Contains(round.actionCounts, maxActionsPerRound) ||
		slices.ContainsFunc(round.governance.Open, isDecided)
}
