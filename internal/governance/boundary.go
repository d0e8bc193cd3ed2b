package governance

import (
	"slices"
	"strings"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire/canonical"
)

// Transition is what the end of a round changes.
type Transition struct {
	State      State
	Membership *membership.Membership
	// Replacement is the change whose model replaces the round's result, or nil.
	Replacement *Change
	// StartsEpoch reports that the validators' keys have changed.
	StartsEpoch bool
	// Entries follow the round's result in the log.
	Entries []any
}

// Finish ends the round at the agreed time unixMillis. isIdle reports that nobody checked in.
//
// Proposals apply in order of ID, each checked against the result of the earlier ones. One that changes the
// validators is the last: the others stay open, and need a quorum of the new hospitals.
func (executor *Executor) Finish(unixMillis int64, isIdle bool) *Transition {
	transition := &Transition{
		State: State{
			ProposalCount: executor.state.ProposalCount,
			Closed:        slices.Clone(executor.state.Closed),
			ShareKeyTimes: map[string]int64{},
		},
		Membership: executor.next,
	}
	if isIdle {
		transition.State.IdleRoundCount = executor.state.IdleRoundCount + 1
	}
	var undecided []Proposal
	for _, proposal := range executor.state.Open {
		switch {
		case proposal.Outcome != "":
		case unixMillis >= proposal.ExpiresUnixMillis:
			proposal.Outcome = auditlog.OutcomeExpired
		case executor.isApproved(proposal) && !transition.StartsEpoch:
			transition.applyProposal(&proposal)
		default:
			undecided = append(undecided, proposal)
			continue
		}
		executor.closeProposal(transition, proposal)
	}
	executor.carryProposals(transition, undecided)
	for _, hospital := range membership.ListValidators(transition.Membership.Hospitals) {
		if index := membership.FindHospital(executor.current.Hospitals, hospital.Name); index < 0 ||
			executor.current.Hospitals[index].ShareKey != hospital.ShareKey {
			transition.State.ShareKeyTimes[hospital.Name] = unixMillis
		} else if rotatedAt, hasRotated := executor.state.ShareKeyTimes[hospital.Name]; hasRotated {
			transition.State.ShareKeyTimes[hospital.Name] = rotatedAt
		}
	}
	if transition.Membership != executor.current {
		transition.Entries = append(transition.Entries, executor.listChangedRecords(transition.Membership)...)
	}
	return transition
}

func (transition *Transition) applyProposal(proposal *Proposal) {
	members, err := editMembership(transition.Membership, proposal.Change.applyTo)
	if err != nil {
		proposal.Outcome, proposal.Reason = auditlog.OutcomeRejected, truncateReason(err)
		return
	}
	proposal.Outcome = auditlog.OutcomeApplied
	transition.StartsEpoch = !slices.EqualFunc(
		membership.ListValidators(transition.Membership.Hospitals), membership.ListValidators(members.Hospitals),
		func(previous, next membership.Hospital) bool { return previous.Key == next.Key })
	transition.Membership = members
	if proposal.Change.ReplacesModel() {
		transition.Replacement = new(proposal.Change)
	}
}

// carryProposals keeps undecided open, without the proposals and approvals of a key that has left the committee.
func (executor *Executor) carryProposals(transition *Transition, undecided []Proposal) {
	hasLeft := func(name string) bool {
		previous, next := executor.current.Hospitals, transition.Membership.Hospitals
		index := membership.FindHospital(next, name)
		return index < 0 || next[index].Key != previous[membership.FindHospital(previous, name)].Key
	}
	for _, proposal := range undecided {
		if transition.StartsEpoch && hasLeft(proposal.Proposer) {
			proposal.Outcome = auditlog.OutcomeWithdrawn
			executor.closeProposal(transition, proposal)
			continue
		}
		if transition.StartsEpoch {
			proposal.Approvers = slices.DeleteFunc(slices.Clone(proposal.Approvers), hasLeft)
		}
		transition.State.Open = append(transition.State.Open, proposal)
	}
}

func (executor *Executor) closeProposal(transition *Transition, proposal Proposal) {
	proposal.Round, proposal.Change.Manifest = executor.round, nil
	closed := transition.State.Closed
	transition.State.Closed = append(closed[max(0, len(closed)-retainedClosedCount+1):], proposal)
	transition.Entries = append(transition.Entries, auditlog.Decision{
		Header:    executor.newHeader(auditlog.TypeDecision),
		Proposal:  proposal.ID,
		Outcome:   proposal.Outcome,
		Approvers: proposal.Approvers,
		Reason:    proposal.Reason,
	})
}

// listChangedRecords returns an entry for each hospital, workstation and auditor whose record differs in next.
func (executor *Executor) listChangedRecords(next *membership.Membership) (entries []any) {
	current := executor.current
	newHospitalEntry := func(hospital membership.Hospital) auditlog.Hospital {
		return auditlog.Hospital{
			Header:      executor.newHeader(auditlog.TypeHospital),
			Hospital:    hospital.Name,
			Address:     hospital.Address,
			Key:         hospital.Key,
			Quota:       hospital.Quota,
			SampleQuota: hospital.SampleQuota,
			IsSuspended: hospital.IsSuspended,
			IsMember:    hospital.IsMember,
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
	standbyHeader := executor.newHeader(auditlog.TypeStandby)
	entries = append(entries, listChangedStandbys(standbyHeader, current.Hospitals, next.Hospitals)...)
	for id, workstation := range next.Workstations {
		if id >= len(current.Workstations) || current.Workstations[id] != workstation {
			entries = append(entries, auditlog.Workstation{
				Header:         executor.newHeader(auditlog.TypeWorkstation),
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
				Header:    executor.newHeader(auditlog.TypeAuditor),
				Auditor:   auditor.Name,
				Key:       auditor.Key,
				IsLogOnly: auditor.IsLogOnly,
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
