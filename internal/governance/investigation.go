package governance

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/membership"
)

// SetInvestigatedRounds states the rounds whose investigation a proposal of this round may cancel.
func (session *Session) SetInvestigatedRounds(rounds []uint64) { session.investigatedRounds = rounds }

func (session *Session) checkCancellation(change *Change) error {
	if change.Kind == CancelInvestigation && !slices.Contains(session.investigatedRounds, change.Round) {
		return fmt.Errorf("round %d has no open investigation; rounds %v have one",
			change.Round, session.investigatedRounds)
	}
	return nil
}

// SuspendHospitals suspends those of names that are members, without a vote. It precedes Finish.
func (session *Session) SuspendHospitals(names []string) {
	for _, name := range names {
		if index := membership.FindHospital(session.next.Hospitals, name); index >= 0 {
			next := *session.next
			next.Hospitals = next.ResolveSampleQuotas()
			next.Hospitals[index].IsSuspended = true
			session.next = &next
		}
	}
}
