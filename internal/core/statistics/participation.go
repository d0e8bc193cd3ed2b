package statistics

import (
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
)

// HistoryRoundCount is the number of ended rounds that monitoring covers: one day of 10-minute rounds.
const HistoryRoundCount = 144

// WorkstationState says how far a workstation has come in a round.
type WorkstationState uint8

// Values of WorkstationState.
const (
	// StateNotEnrolled is that of a workstation before its enrollment, and of one with an Exclusion.
	StateNotEnrolled WorkstationState = iota
	// StateSuspended means that its hospital is suspended.
	StateSuspended
	// StateAbsent means that it has no finalized check-in.
	StateAbsent
	// StateCheckedIn is final only in a round that aborted without a roster.
	StateCheckedIn
	// StateOnRoster is that of a dropout once the uploads have ended.
	StateOnRoster
	StateCredited
)

// Participation holds the state of each workstation in one round. It is immutable. The log cannot replace it, because
// it holds only the digest of a roster.
type Participation struct {
	Round uint64
	Study membership.StudyID `cbor:",omitempty"`
	// IsIdle marks a round that offered no credit: training was paused, or it ended early for a governance change.
	IsIdle bool
	// States is indexed by workstation ID.
	States []WorkstationState
	// StandbyCreditCounts counts, by the name of its hospital, the workstations that a standby gateway got credited.
	StandbyCreditCounts map[string]int
	// Outcome and SampleCounts, which holds each hospital's credited samples, are empty until the round ends, and in
	// records of protocols 1 to 4.
	Outcome      string            `cbor:",omitempty"`
	SampleCounts map[string]uint64 `cbor:",omitempty"`
	// Exclusions is indexed by workstation ID. A light gateway has none.
	Exclusions []Exclusion `cbor:",omitempty"`
}

// GetState returns the state of workstation, which may have been enrolled after the round.
func (participation *Participation) GetState(workstation int) WorkstationState {
	if workstation >= len(participation.States) {
		return StateNotEnrolled
	}
	return participation.States[workstation]
}

// CountWorkstations returns how many workstations have state.
func (participation *Participation) CountWorkstations(state WorkstationState) (count int) {
	for _, actual := range participation.States {
		if actual == state {
			count++
		}
	}
	return count
}

// NewParticipation describes the round of state so far.
func NewParticipation(state *round.State) Participation {
	members := state.Membership
	isSuspended := map[string]bool{}
	for _, hospital := range members.Hospitals {
		isSuspended[hospital.Name] = hospital.IsSuspended || slices.Contains(state.ListGuiltyHospitals(), hospital.Name)
	}
	states := make([]WorkstationState, len(members.Workstations))
	exclusions := listExclusions(members)
	for id := range uint32(len(states)) {
		workstation := &members.Workstations[id]
		switch _, isCredited := state.FindCredit(id); {
		case isCredited:
			states[id] = StateCredited
		case state.CheckIns[id] != nil && state.Roster != nil:
			states[id] = StateOnRoster
		case state.CheckIns[id] != nil:
			states[id] = StateCheckedIn
		case isSuspended[workstation.Hospital] && (exclusions == nil || exclusions[id] == NoExclusion):
			states[id] = StateSuspended
		case state.Directory.GetEligibleHospital(id) < 0:
			states[id] = StateNotEnrolled
		default:
			states[id] = StateAbsent
		}
	}
	hasEndedForChange := state.Result != nil && round.HasEndedForChange(state.Result.AbortReason)
	participation := Participation{
		Round: state.Domain.Round, Study: members.GetID(), IsIdle: members.IsTrainingPaused() || hasEndedForChange,
		States: states, StandbyCreditCounts: countStandbyCredits(state), Exclusions: exclusions,
	}
	if state.Result != nil {
		participation.Outcome = state.Result.Outcome
		participation.SampleCounts = map[string]uint64{}
		for id, checkIn := range state.CheckIns {
			if states[id] == StateCredited {
				participation.SampleCounts[members.Workstations[id].Hospital] += uint64(checkIn.SampleCount)
			}
		}
	}
	return participation
}

func countStandbyCredits(state *round.State) map[string]int {
	counts := map[string]int{}
	for _, batch := range state.Batches {
		if commitment := batch.GetCommitment(); commitment.Gateway.IsStandby() {
			counts[state.Membership.Hospitals[commitment.Hospital].Name] += len(commitment.Members)
		}
	}
	return counts
}
