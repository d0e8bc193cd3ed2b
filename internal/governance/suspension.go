package governance

import (
	"tavora.example/fedledger/internal/membership"
)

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
