package round

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// HospitalView is what the events of one hospital tell about a round. Its Context has no Snapshot and no Models, and
// the workstations of other hospitals are zero in its Membership.
type HospitalView struct {
	*Context
	Opening  *protocol.Opening
	Hospital identity.HospitalIndex
	Phase    protocol.Phase
	// Roster is nil before SetRoster. It has the CheckIns only of Hospital, and only their sample counts.
	Roster *Roster

	admissions map[uint32]Admission
	credits    map[uint32]*Decision
	verdicts   map[wire.Digest]Verdict
	heads      map[identity.GatewayIndex]*Batch
}

// NewHospitalView returns the view of hospital after its first event.
func NewHospitalView(opening *protocol.Opening, hospital identity.HospitalIndex, enrollment *Enrollment) *HospitalView {
	members := opening.GetMembership()
	members.Auditors = enrollment.Auditors
	if count := len(enrollment.IDs); count > 0 {
		members.Workstations = make([]membership.Workstation, enrollment.IDs[count-1]+1)
	}
	for position, id := range enrollment.IDs {
		members.Workstations[id] = enrollment.Workstations[position]
	}
	return &HospitalView{
		Context: &Context{
			Domain: opening.Domain, Committee: opening.GetCommittee(), Membership: members, Study: &members.Study,
			Directory: membership.NewDirectory(members), Layout: opening.GetLayout(), Scheme: opening.GetScheme(),
			MaxArtifactBytes: enrollment.MaxArtifactBytes,
		},
		Opening: opening, Hospital: hospital, Phase: protocol.PhaseCheckIn,
		admissions: map[uint32]Admission{}, credits: map[uint32]*Decision{},
		verdicts: map[wire.Digest]Verdict{}, heads: map[identity.GatewayIndex]*Batch{},
	}
}

// ApplyEvent applies the next event.
func (view *HospitalView) ApplyEvent(event Event) {
	view.Phase = max(view.Phase, event.Phase)
	decision := event.Decision
	if decision == nil {
		return
	}
	view.verdicts[decision.Subject] = decision.Verdict
	for _, admission := range decision.Admissions {
		view.admissions[admission.Workstation] = admission
	}
	for _, workstation := range decision.Credited {
		view.credits[workstation] = decision
	}
	if len(decision.Credited) > 0 {
		view.heads[decision.Gateway] = &Batch{Digest: decision.Subject}
	}
}

// DecodeRoster returns the argument of SetRoster from the certified encoding of the roster that follows opening.
func DecodeRoster(opening *protocol.Opening, data []byte) (*Roster, error) {
	decoded, err := wire.Decode[protocol.Roster](data)
	if err != nil {
		return nil, err
	}
	roster := &Roster{
		Roster: *decoded, Bytes: data, CheckIns: make([]*protocol.CheckIn, len(decoded.Members)),
		positions: map[uint32]int{}, budgets: opening.Manifest.NewBudgets(opening.GetEncoding(decoded)),
	}
	if roster.HasTwoLayers() {
		roster.Graph = roster.NewGraph(wire.HashBytes(data), opening.Model)
	}
	return roster, nil
}

// SetRoster completes and keeps roster. It is called once, after the check-in phase.
func (view *HospitalView) SetRoster(roster *Roster) {
	// The roster leaves out the check-ins of a hospital that was found guilty or has left during the round.
	admissions := map[uint32]Admission{}
	for position, member := range roster.Members {
		if admission, isOwn := view.admissions[member.Workstation]; isOwn {
			admissions[member.Workstation] = admission
			roster.positions[member.Workstation] = position
			roster.CheckIns[position] = &protocol.CheckIn{SampleCount: admission.SampleCount}
		}
	}
	roster.includeSplitsOf(view.Hospital, len(admissions))
	view.admissions = admissions
	view.Roster = roster
}

// GetVerdict implements ChainView.
func (view *HospitalView) GetVerdict(subject wire.Digest) Verdict { return view.verdicts[subject] }

// GetHead implements ChainView. The Certificate of the result is nil until the caller has set it.
func (view *HospitalView) GetHead(gateway identity.GatewayIndex, _ identity.HospitalIndex) *Batch {
	return view.heads[gateway]
}

// FindCredit returns the decision that has credited workstation, or nil.
func (view *HospitalView) FindCredit(workstation uint32) *Decision { return view.credits[workstation] }

// GetCheckInDigest is State.GetCheckInDigest.
func (view *HospitalView) GetCheckInDigest(workstation uint32) wire.Digest {
	return view.admissions[workstation].Digest
}

// HasCompleted is State.HasCompleted.
func (view *HospitalView) HasCompleted(phase protocol.Phase, workstation uint32) bool {
	if phase == protocol.PhaseCheckIn {
		_, isAdmitted := view.admissions[workstation]
		return isAdmitted
	}
	return view.credits[workstation] != nil
}

// CountExpected is State.CountExpected of view.Hospital.
func (view *HospitalView) CountExpected(identity.HospitalIndex) int {
	if view.Phase == protocol.PhaseCheckIn {
		return view.Directory.GetEligibleCounts()[view.Hospital]
	}
	return len(view.admissions)
}

// CountMissing is State.CountMissing of view.Hospital.
func (view *HospitalView) CountMissing(hospital identity.HospitalIndex) int {
	if view.Phase == protocol.PhaseCheckIn {
		return view.CountExpected(hospital) - len(view.admissions)
	}
	return len(view.admissions) - len(view.credits)
}
