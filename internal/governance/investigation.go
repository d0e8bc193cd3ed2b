package governance

import (
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/membership"
)

// SetInvestigatedRounds states the rounds whose investigation a proposal of this round may cancel.
func (executor *Executor) SetInvestigatedRounds(rounds []uint64) {
	executor.investigatedRounds = rounds
}

func (executor *Executor) checkCancellation(change *Change) error {
	if change.Kind == CancelInvestigation && !slices.Contains(executor.investigatedRounds, change.Round) {
		return fmt.Errorf("round %d has no open investigation; rounds %v have one",
			change.Round, executor.investigatedRounds)
	}
	return nil
}

// SuspendHospitals suspends those of names that are members, without a vote. It precedes Finish.
func (executor *Executor) SuspendHospitals(names []string) {
	for _, name := range names {
		if index := membership.FindHospital(executor.next.Hospitals, name); index >= 0 {
			next := *executor.next
			next.Hospitals = next.ResolveSampleQuotas()
			next.Hospitals[index].IsSuspended = true
			executor.next = &next
		}
	}
}
