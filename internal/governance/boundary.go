package governance

import (
	"slices"
	"strings"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/internal/wire/canonical"
)

// Transition is what the end of a round changes.
type Transition struct {
	State      State
	Membership *membership.Membership
	// Model is the digest of the model that replaces the round's result, or nil.
	Model *wire.Digest
	// CanceledRounds lists the rounds whose investigation is canceled.
	CanceledRounds []uint64
	// StartsEpoch reports that the validators' keys have changed.
	StartsEpoch bool
	// Entries follow the round's result in the log.
	Entries []any
}

// Finish ends the round at the agreed time unixMillis. isIdle reports that nobody checked in.
//
// Proposals apply in order of ID, each checked against the result of the earlier ones. One that changes the
// validators is the last: the others stay open, and need a quorum of the new hospitals.
func (session *Session) Finish(unixMillis int64, isIdle bool) *Transition {
	transition := &Transition{
		State: State{
			ProposalCount: session.state.ProposalCount,
			Closed:        slices.Clone(session.state.Closed),
			ShareKeyTimes: map[string]int64{},
		},
		Membership: session.next,
	}
	if isIdle {
		transition.State.IdleRoundCount = session.state.IdleRoundCount + 1
	}
	var undecided []Proposal
	for _, proposal := range session.state.Open {
		switch {
		case proposal.Outcome != "":
		case unixMillis >= proposal.ExpiresUnixMillis:
			proposal.Outcome = auditlog.OutcomeExpired
		case session.isApproved(proposal) && !transition.StartsEpoch:
			transition.applyProposal(&proposal)
		default:
			undecided = append(undecided, proposal)
			continue
		}
		session.closeProposal(transition, proposal)
	}
	session.carryProposals(transition, undecided)
	for _, hospital := range transition.Membership.Hospitals {
		if index := membership.FindHospital(session.current.Hospitals, hospital.Name); index < 0 ||
			session.current.Hospitals[index].ShareKey != hospital.ShareKey {
			transition.State.ShareKeyTimes[hospital.Name] = unixMillis
		} else if rotatedAt, hasRotated := session.state.ShareKeyTimes[hospital.Name]; hasRotated {
			transition.State.ShareKeyTimes[hospital.Name] = rotatedAt
		}
	}
	if transition.Membership != session.current {
		transition.Entries = append(transition.Entries, session.listChangedRecords(transition.Membership)...)
	}
	return transition
}

func (transition *Transition) applyProposal(proposal *Proposal) {
	members, err := editMembership(transition.Membership, proposal.Change.applyTo)
	if err != nil {
		proposal.Outcome, proposal.Reason = auditlog.OutcomeRejected, truncateReason(err)
		return
	}
	proposal.Outcome, transition.Membership, transition.StartsEpoch = auditlog.OutcomeApplied, members,
		proposal.Change.changesCommittee()
	if proposal.Change.Kind == CancelInvestigation {
		transition.CanceledRounds = append(transition.CanceledRounds, proposal.Change.Round)
	}
	if proposal.Change.Kind == SetModel {
		transition.Model = new(proposal.Change.Model)
	}
}

// carryProposals keeps undecided open, without the proposals and approvals of a key that has left the committee.
func (session *Session) carryProposals(transition *Transition, undecided []Proposal) {
	hasLeft := func(name string) bool {
		previous, next := session.current.Hospitals, transition.Membership.Hospitals
		index := membership.FindHospital(next, name)
		return index < 0 || next[index].Key != previous[membership.FindHospital(previous, name)].Key
	}
	for _, proposal := range undecided {
		if transition.StartsEpoch && hasLeft(proposal.Proposer) {
			proposal.Outcome = auditlog.OutcomeWithdrawn
			session.closeProposal(transition, proposal)
			continue
		}
		if transition.StartsEpoch {
			proposal.Approvers = slices.DeleteFunc(slices.Clone(proposal.Approvers), hasLeft)
		}
		transition.State.Open = append(transition.State.Open, proposal)
	}
}

func (session *Session) closeProposal(transition *Transition, proposal Proposal) {
	proposal.Round, proposal.Change.Manifest = session.round, nil
	closed := transition.State.Closed
	transition.State.Closed = append(closed[max(0, len(closed)-retainedClosedCount+1):], proposal)
	transition.Entries = append(transition.Entries, auditlog.Decision{
		Header:    session.newHeader(auditlog.TypeDecision),
		Proposal:  proposal.ID,
		Outcome:   proposal.Outcome,
		Approvers: proposal.Approvers,
		Reason:    proposal.Reason,
	})
}

// listChangedRecords returns an entry for each hospital, workstation and auditor whose record differs in next.
func (session *Session) listChangedRecords(next *membership.Membership) (entries []any) {
	current := session.current
	newHospitalEntry := func(hospital membership.Hospital) auditlog.Hospital {
		return auditlog.Hospital{
			Header:      session.newHeader(auditlog.TypeHospital),
			Hospital:    hospital.Name,
			Address:     hospital.Address,
			Key:         hospital.Key,
			Quota:       hospital.Quota,
			SampleQuota: hospital.SampleQuota,
			IsSuspended: hospital.IsSuspended,
			IsRemoved:   membership.FindHospital(next.Hospitals, hospital.Name) < 0,
		}
	}
	for _, hospital := range current.Hospitals {
		if entry := newHospitalEntry(hospital); entry.IsRemoved {
			entries = append(entries, entry)
		}
	}
	for _, hospital := range next.Hospitals {
		entry, index := newHospitalEntry(hospital), membership.FindHospital(current.Hospitals, hospital.Name)
		if index < 0 || newHospitalEntry(current.Hospitals[index]) != entry {
			entries = append(entries, entry)
		}
	}
	for id, workstation := range next.Workstations {
		if id >= len(current.Workstations) || current.Workstations[id] != workstation {
			entries = append(entries, auditlog.Workstation{
				Header:         session.newHeader(auditlog.TypeWorkstation),
				Workstation:    workstation.Name,
				Hospital:       workstation.Hospital,
				Key:            workstation.Key,
				MaxSampleCount: workstation.MaxSampleCount,
				IsRevoked:      workstation.IsRevoked,
			})
		}
	}
	for _, auditor := range slices.Concat(current.Auditors, next.Auditors) {
		if isRemoved := !slices.Contains(next.Auditors, auditor); isRemoved ||
			!slices.Contains(current.Auditors, auditor) {
			entries = append(entries, auditlog.Auditor{
				Header:    session.newHeader(auditlog.TypeAuditor),
				Auditor:   auditor.Name,
				Key:       auditor.Key,
				IsRemoved: isRemoved,
			})
		}
	}
	return entries
}

func truncateReason(err error) string {
	reason := strings.ReplaceAll(canonical.FormatError(err), "\n", "; ")
	return strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
}
