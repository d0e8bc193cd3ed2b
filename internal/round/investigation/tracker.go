package investigation

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// Tracker holds the investigations during one round.
type Tracker struct {
	state   State
	members *membership.Membership
	// appendEntry adds an entry to the log and returns its index.
	appendEntry func(entry any) int64
	// verifiers and noticeAuthors are by investigated round. Notices count only within one round of the ledger.
	verifiers     map[uint64]*Verifier
	noticeAuthors map[uint64]map[identity.ValidatorIndex]bool
	convicted     []string
	// exclusions is nil until it is needed, and after each change.
	exclusions *exclusions
}

// NewTracker starts a round from state and members, and modifies neither.
func NewTracker(state State, members *membership.Membership, appendEntry func(entry any) int64) *Tracker {
	tracker := &Tracker{
		state: state, members: members, appendEntry: appendEntry,
		verifiers: map[uint64]*Verifier{}, noticeAuthors: map[uint64]map[identity.ValidatorIndex]bool{},
	}
	tracker.state.Open = nil
	for _, investigation := range state.Open {
		tracker.state.Open = append(tracker.state.Open, investigation.clone())
		if investigation.Scope != nil {
			tracker.verifiers[investigation.Round] = NewVerifier(investigation.Scope)
		}
	}
	return tracker
}

// ListOpenRounds returns the round of each open investigation.
func (state *State) ListOpenRounds() (rounds []uint64) {
	for _, investigation := range state.Open {
		rounds = append(rounds, investigation.Round)
	}
	return rounds
}

// ListAnswerableRounds returns protocol.Opening.InvestigatedRounds.
func (state *State) ListAnswerableRounds() (rounds []uint64) {
	for _, investigation := range state.Open {
		if investigation.Scope != nil {
			rounds = append(rounds, investigation.Round)
		}
	}
	return rounds
}

// ListOpen returns the open investigations in order of round. The caller must not modify them.
func (tracker *Tracker) ListOpen() []*Investigation { return tracker.state.Open }

// FindAnswerable returns the investigation of round if it accepts answers, or nil. The caller must not modify it.
func (tracker *Tracker) FindAnswerable(round uint64) *Investigation {
	for _, investigation := range tracker.state.Open {
		if investigation.Round == round && investigation.Scope != nil {
			return investigation
		}
	}
	return nil
}

// FindVerifier returns the verifier for the answers of round, or nil.
func (tracker *Tracker) FindVerifier(round uint64) *Verifier { return tracker.verifiers[round] }

// Demand is what the ledger needs next from one workstation in one investigation. The zero value is nothing.
type Demand struct {
	NeedsAnswer bool
	// NeedsRefutation refers to the dispute with Neighbor, which has DisputeIndex in the answer entry.
	NeedsRefutation bool
	DisputeIndex    int
	Neighbor        uint32
}

// GetDemand returns what the investigation of round needs from workstation.
func (tracker *Tracker) GetDemand(round uint64, workstation uint32) Demand {
	investigation, _, item := tracker.FindItem(round, workstation)
	if item == nil {
		return Demand{}
	}
	if index := investigation.FindOpenDispute(item); index >= 0 {
		return Demand{NeedsRefutation: true, DisputeIndex: index, Neighbor: item.Disputes[index].Earlier.Neighbor}
	}
	return Demand{NeedsAnswer: !item.IsAnswered()}
}

// FindItem returns the answerable investigation of round, the case of the hospital of workstation, and its item.
// Each is nil if it does not exist. The caller must not modify them.
func (tracker *Tracker) FindItem(round uint64, workstation uint32) (*Investigation, *Case, *Item) {
	investigation := tracker.FindAnswerable(round)
	if investigation == nil || int(workstation) >= len(tracker.members.Workstations) {
		return investigation, nil, nil
	}
	hospital := investigation.FindCase(tracker.members.Workstations[workstation].Hospital)
	if hospital == nil {
		return investigation, nil, nil
	}
	return investigation, hospital, hospital.FindItem(workstation)
}

func (investigation *Investigation) newHeader(entryType string) auditlog.Header {
	return auditlog.Header{Type: entryType, Round: investigation.Round}
}
