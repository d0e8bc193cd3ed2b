package migration

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

const (
	maxActionsPerRound = 64
	maxOpenProposals   = 8
)

// errRefused stands for each refusal whose text never reached the log: that of an action, or of a change that is
// invalid in every state and so never became a proposal.
var errRefused = errors.New("refused by the rules of version 1")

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
		if open := round.findOpenProposal(requested.Approve); open != nil && !slices.Contains(open.Approvers, name) {
			open.Approvers = append(open.Approvers, name)
			round.appendEntry(approvalEntry{round.newHeader("approval"), open.ID, name})
		}
	case requested.Withdraw != 0:
		open := round.findOpenProposal(requested.Withdraw)
		if open != nil && open.Proposer == name && !round.isApproved(*open) {
			open.Outcome = auditlog.OutcomeWithdrawn
		}
	default:
		round.applyOwnAction(name, requested)
	}
}

func (round *Round) openProposal(proposer string, proposed *motion) {
	openCount := 0
	for _, other := range round.governance.Open {
		if other.Proposer != proposer {
			continue
		}
		isRepeated := other.Outcome == "" && bytes.Equal(wire.Encode(other.motion), wire.Encode(proposed))
		if isRepeated || other.Change.Kind == setModel && proposed.Change.Kind == setModel {
			return
		}
		openCount++
	}
	_, err := editMembership(round.nextMembers, proposed.Change.applyTo)
	if err != nil || openCount >= maxOpenProposals {
		return
	}
	round.governance.ProposalCount++
	id := round.governance.ProposalCount
	opened := proposal{motion: *proposed, ID: id, Proposer: proposer, Approvers: []string{proposer}}
	round.governance.Open = append(round.governance.Open, opened)
	expiry := time.UnixMilli(proposed.ExpiresUnixMillis).UTC()
	round.appendEntry(proposalEntry{round.newHeader("proposal"), id, proposer, proposed.Change, expiry})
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

func (round *Round) applyOwnAction(hospital string, requested *action) {
	previous := round.nextMembers
	next, err := editMembership(previous, func(members *membership.Membership) error {
		return requested.applyTo(members, &members.Hospitals[membership.FindHospital(members.Hospitals, hospital)])
	})
	if err != nil {
		return
	}
	if !slices.Equal(next.Workstations, previous.Workstations) || !slices.Equal(next.Hospitals, previous.Hospitals) {
		round.nextMembers = next
	}
}

// applyTo edits members with what hospital, one of its elements, may change alone.
func (requested *action) applyTo(members *membership.Membership, hospital *membership.Hospital) error {
	if requested.ShareKey != nil {
		hospital.ShareKey = *requested.ShareKey
	}
	idsByName := map[string]int{}
	nameCount := 0
	for id, workstation := range members.Workstations {
		idsByName[workstation.Name] = id
		if workstation.Hospital == hospital.Name {
			nameCount++
		}
	}
	for _, name := range requested.Revoke {
		id, isFound := idsByName[name]
		if !isFound || members.Workstations[id].Hospital != hospital.Name {
			return errRefused
		}
		members.Workstations[id].IsRevoked = true
	}
	for _, enrolled := range requested.Enroll {
		workstation := membership.Workstation{
			Name: enrolled.Name, Hospital: hospital.Name, Key: enrolled.Key, MaxSampleCount: enrolled.MaxSampleCount,
		}
		switch id, isFound := idsByName[enrolled.Name]; {
		case isFound && members.Workstations[id].Hospital == hospital.Name:
			members.Workstations[id] = workstation
		case isFound || nameCount >= namesPerQuota*hospital.Quota:
			return errRefused
		default:
			members.Workstations = append(members.Workstations, workstation)
			nameCount++
		}
	}
	return nil
}
