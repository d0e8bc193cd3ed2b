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
	// Replacements holds, by study, the change that has created it or whose model replaces its current one.
	Replacements map[membership.StudyID]*Change
	// StartsEpoch reports that the validators' keys have changed, and Departed lists the validators that have left.
	StartsEpoch bool
	Departed    []auditlog.EpochValidator
	// HasDeferredDeparture reports that an approved proposal stays open because of Boundary.DefersDepartures or
	// Boundary.IsUpgrade.
	HasDeferredDeparture bool
	// IsHalted reports that a HaltLedger is applied, so the next round is halted.
	IsHalted bool
	// Entries follow the round's result in the log.
	Entries []any
}

// Boundary is the input of a Transition.
type Boundary struct {
	Round uint64
	State State
	// Current is the round's membership, and Next is Current with the hospitals' own changes.
	Current, Next *membership.Membership
	// UnixMillis is the agreed time, and IsIdle reports that nobody checked in.
	UnixMillis int64
	IsIdle     bool
	// ApplyChange returns a changed copy of members, or else nil and the reason for the rejection.
	ApplyChange func(members *membership.Membership, change *Change) (changed *membership.Membership, reason string)
	// AllowsSeveralReplacements is the rule of protocols 1 to 3, which keep only the last model of a round.
	AllowsSeveralReplacements bool
	// AllowsRevocationAfterCohort is the rule before protocol 6, whose log can hide a derived cohort's names.
	AllowsRevocationAfterCohort bool
	// DefersDepartures keeps open a proposal for a halt or by which a validator's key would leave, with all later ones.
	DefersDepartures bool
	// IsUpgrade keeps every approved proposal open, because it may have expired since UnixMillis, but rejects a halt.
	IsUpgrade bool
}

// DeferDepartures sets Boundary.DefersDepartures. It precedes FinishRound.
func (executor *Executor) DeferDepartures() { executor.defersDepartures = true }

// RecordUpgrade sets Boundary.IsUpgrade. It precedes FinishRound.
func (executor *Executor) RecordUpgrade() { executor.isUpgrade = true }

// FinishRound ends the round. Its arguments are those of Boundary.
func (executor *Executor) FinishRound(unixMillis int64, isIdle bool) *Transition {
	boundary := &Boundary{
		Round: executor.round, State: executor.state, Current: executor.current, Next: executor.next,
		UnixMillis: unixMillis, IsIdle: isIdle, ApplyChange: executor.applyApprovedChange,
		AllowsSeveralReplacements: executor.isProtocol3, DefersDepartures: executor.defersDepartures,
		IsUpgrade: executor.isUpgrade, AllowsRevocationAfterCohort: executor.isBeforeProtocol6,
	}
	transition := boundary.ComputeTransition()
	executor.applyLeadChanges(transition)
	executor.carryLargeManifest(transition)
	return transition
}

func (executor *Executor) applyApprovedChange(
	members *membership.Membership, change *Change,
) (*membership.Membership, string) {
	changed, err := executor.applyChange(members, change)
	if err != nil {
		return nil, formatReason(err)
	}
	if !executor.isBeforeProtocol6 {
		changed.RecordFirstKeys(members)
	}
	return changed, ""
}

// ComputeTransition decides the proposals and lists the changed records.
//
// Proposals apply in order of ID, each checked against the result of the earlier ones. One that changes the
// validators is the last: the others stay open, and need a quorum of the new hospitals. A second one that replaces the
// model stays open with all later ones, so that each applied model is the global one of a round. So does any other
// change after a halt, so that no halted round starts an epoch, and one that can revoke a workstation after a derived
// cohort, so that the auditor can compute that cohort from the round's final records.
func (boundary *Boundary) ComputeTransition() *Transition {
	transition := &Transition{
		State: State{
			ProposalCount: boundary.State.ProposalCount,
			Closed:        slices.Clone(boundary.State.Closed),
			ShareKeyTimes: map[string]int64{},
			ReplacedKeys:  boundary.State.ReplacedKeys,
		},
		Membership:   boundary.Next,
		Replacements: map[membership.StudyID]*Change{},
	}
	if boundary.IsIdle {
		transition.State.IdleRoundCount = boundary.State.IdleRoundCount + 1
	}
	var undecided []Proposal
	var isDeferring, hasDerivedCohort bool
	for _, proposal := range boundary.State.Open {
		switch {
		case proposal.Outcome != "":
		case boundary.UnixMillis >= proposal.ExpiresUnixMillis:
			proposal.Outcome = auditlog.OutcomeExpired
		case proposal.IsApproved(boundary.Current) && boundary.IsUpgrade && proposal.Change.Kind == HaltLedger:
			proposal.Outcome = auditlog.OutcomeRejected
			proposal.Reason = "the validators were upgraded before the halt began"
		case proposal.IsApproved(boundary.Current) && boundary.IsUpgrade:
			transition.HasDeferredDeparture = true
			undecided = append(undecided, proposal)
			continue
		case proposal.IsApproved(boundary.Current) && !transition.StartsEpoch && !isDeferring:
			isDeferring = transition.Replacements[proposal.Change.Study] != nil && proposal.Change.ReplacesModel() &&
				!boundary.AllowsSeveralReplacements || transition.IsHalted && proposal.Change.Kind != HaltLedger ||
				hasDerivedCohort && proposal.Change.canRevokeWorkstations() && !boundary.AllowsRevocationAfterCohort
			if !isDeferring {
				boundary.applyProposal(transition, &proposal)
				hasDerivedCohort = hasDerivedCohort || proposal.hasDerivedCohort()
				isDeferring = transition.HasDeferredDeparture
			}
			if isDeferring {
				undecided = append(undecided, proposal)
				continue
			}
		default:
			undecided = append(undecided, proposal)
			continue
		}
		boundary.closeProposal(transition, proposal)
	}
	boundary.carryProposals(transition, undecided)
	for _, hospital := range membership.ListValidators(transition.Membership.Hospitals) {
		if index := membership.FindHospital(boundary.Current.Hospitals, hospital.Name); index < 0 ||
			boundary.Current.Hospitals[index].ShareKey != hospital.ShareKey {
			transition.State.ShareKeyTimes[hospital.Name] = boundary.UnixMillis
		} else if rotatedAt, hasRotated := boundary.State.ShareKeyTimes[hospital.Name]; hasRotated {
			transition.State.ShareKeyTimes[hospital.Name] = rotatedAt
		}
	}
	if transition.Membership != boundary.Current {
		transition.Membership = revokeLostStandbys(transition.Membership)
		transition.Entries = append(transition.Entries, boundary.listChangedRecords(transition.Membership)...)
	}
	return transition
}

func (boundary *Boundary) applyProposal(transition *Transition, proposal *Proposal) {
	members, reason := boundary.ApplyChange(transition.Membership, &proposal.Change)
	if members == nil {
		proposal.Outcome = auditlog.OutcomeRejected
		proposal.Reason = truncateReason(reason)
		return
	}
	previous := auditlog.ListEpochValidators(boundary.Current.Hospitals)
	next := auditlog.ListEpochValidators(members.Hospitals)
	for _, validator := range previous {
		if !slices.ContainsFunc(next, func(other auditlog.EpochValidator) bool { return other.Key == validator.Key }) {
			transition.Departed = append(transition.Departed, validator)
		}
	}
	isHalt := proposal.Change.Kind == HaltLedger
	if boundary.DefersDepartures && (isHalt || len(transition.Departed) > 0) {
		transition.Departed, transition.HasDeferredDeparture = nil, true
		return
	}
	proposal.Outcome = auditlog.OutcomeApplied
	transition.IsHalted = isHalt
	transition.StartsEpoch = len(transition.Departed) > 0 || len(next) != len(previous)
	members.RecordFormerPolicies(transition.Membership)
	members.CarryAcceptances(transition.Membership.Settings.GetPolicy())
	proposal.adoptAcceptances(members)
	transition.adoptChange(members, new(proposal.Change))
}

// adoptChange continues with members, the result of change.
func (transition *Transition) adoptChange(members *membership.Membership, change *Change) {
	transition.Membership = members
	if change.Kind == CreateStudy {
		transition.Replacements[membership.StudyID(len(members.Studies))] = change
	} else if change.ReplacesModel() {
		transition.Replacements[change.Study] = change
	}
}

// carryProposals keeps undecided open, without the proposals and approvals of a key that has left the committee.
func (boundary *Boundary) carryProposals(transition *Transition, undecided []Proposal) {
	hasLeft := func(name string) bool {
		previous, next := boundary.Current.Hospitals, transition.Membership.Hospitals
		index := membership.FindHospital(next, name)
		return index < 0 || next[index].Key != previous[membership.FindHospital(previous, name)].Key
	}
	for _, proposal := range undecided {
		if transition.StartsEpoch && hasLeft(proposal.Proposer) {
			proposal.Outcome = auditlog.OutcomeWithdrawn
			boundary.closeProposal(transition, proposal)
			continue
		}
		if transition.StartsEpoch {
			proposal.Approvers = slices.DeleteFunc(slices.Clone(proposal.Approvers), hasLeft)
		}
		transition.State.Open = append(transition.State.Open, proposal)
	}
}

func (boundary *Boundary) closeProposal(transition *Transition, proposal Proposal) {
	proposal.Round, proposal.Change.Manifest = boundary.Round, nil
	proposal.Acceptances = nil
	closed := transition.State.Closed
	transition.State.Closed = append(closed[max(0, len(closed)-retainedClosedCount+1):], proposal)
	transition.Entries = append(transition.Entries, auditlog.Decision{
		Header:    boundary.newHeader(auditlog.TypeDecision),
		Proposal:  proposal.ID,
		Outcome:   proposal.Outcome,
		Approvers: proposal.Approvers,
		Reason:    proposal.Reason,
	})
}

// listChangedRecords returns an entry for each hospital, workstation and auditor whose record differs in next.
func (boundary *Boundary) listChangedRecords(next *membership.Membership) (entries []any) {
	current := boundary.Current
	newHospitalEntry := func(hospital membership.Hospital) auditlog.Hospital {
		return auditlog.Hospital{
			Header:      boundary.newHeader(auditlog.TypeHospital),
			Hospital:    hospital.Name,
			Address:     hospital.Address,
			Key:         hospital.Key,
			Quota:       hospital.Quota,
			SampleQuota: hospital.SampleQuota,
			IsSuspended: hospital.IsSuspended,
			IsMember:    hospital.IsMember,
			IsRemoved:   membership.FindHospital(next.Hospitals, hospital.Name) < 0,

			LinkMbitPerSecond:  hospital.LinkMbitPerSecond,
			LocalMbitPerSecond: hospital.LocalMbitPerSecond,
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
	standbyHeader := boundary.newHeader(auditlog.TypeStandby)
	entries = append(entries, listChangedStandbys(standbyHeader, current.Hospitals, next.Hospitals)...)
	entries = append(entries, boundary.listChangedAcceptances(next)...)
	for id, workstation := range next.Workstations {
		if id >= len(current.Workstations) || current.Workstations[id] != workstation {
			entries = append(entries, auditlog.Workstation{
				Header:         boundary.newHeader(auditlog.TypeWorkstation),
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
				Header:    boundary.newHeader(auditlog.TypeAuditor),
				Auditor:   auditor.Name,
				Key:       auditor.Key,
				IsLogOnly: auditor.IsLogOnly,
				IsRemoved: isRemoved,
			})
		}
	}
	return entries
}

func (boundary *Boundary) newHeader(entryType string) auditlog.Header {
	return auditlog.Header{Type: entryType, Round: boundary.Round}
}

func formatReason(err error) string {
	return strings.ReplaceAll(canonical.FormatError(err), "\n", "; ")
}

func truncateReason(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
}
