package gateway

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/secagg/mask"
)

// With two mask layers, a batch holds only the norm budgets that one proof allows. This file splits own and remote
// batches at that limit, and keeps the slots for the parts (journal/split-batches.md).

func (environment *environment) hasBatchBudget() bool {
	return environment.Phase == protocol.PhaseSubmit && environment.Roster.HasTwoLayers()
}

// selectWithinBudget returns those of ready that one bundle takes, with priority for the earlier ones.
func (sealer *sealer) selectWithinBudget(ready []*Submission) (selected []*Submission) {
	if !sealer.hasBatchBudget() {
		return ready
	}
	var totalBudget uint64
	for _, submission := range ready {
		position, _ := sealer.Roster.FindPosition(submission.workstation)
		if budget := sealer.Roster.GetMemberBudget(position); totalBudget+budget <= layerproof.MaxBatchBudget {
			totalBudget += budget
			selected = append(selected, submission)
		}
	}
	return selected
}

// batchEstimate holds the number of batches that missingCount workstations need.
type batchEstimate struct{ missingCount, batchCount int }

// countRequiredBatches returns how many bundles the budgets of all missing workstations of hospital may fill. hospital
// is the own one or identity.RemoteHospitals.
func (environment *environment) countRequiredBatches(hospital identity.HospitalIndex) int {
	isRemote := environment.isRemote(hospital)
	if !environment.hasBatchBudget() || !isRemote && environment.Roster.GetSplitCount() == 0 {
		return 1
	}
	estimate, isCached := environment.batchEstimates[hospital]
	if missingCount := environment.countMissing(hospital); !isCached || missingCount != estimate.missingCount {
		estimate = batchEstimate{missingCount, environment.Roster.CountBatches(func(member *mask.Member) bool {
			return (member.Hospital == hospital || isRemote && environment.mayFailOver(member.Hospital)) &&
				!environment.Progress.HasCompleted(protocol.PhaseSubmit, member.Workstation)
		})}
		environment.batchEstimates[hospital] = estimate
	}
	return estimate.batchCount
}

// countReservedSlots returns how many slots of hospital besides the last one are kept for the deadline: those of split
// batches, those that extend the bound, and a remote one for the suspects.
func (sealer *sealer) countReservedSlots(hospital identity.HospitalIndex) int {
	reservedCount := sealer.countRequiredBatches(hospital) - 1 + sealer.countExtensionBatches(hospital)
	if sealer.isRemote(hospital) {
		reservedCount++
	}
	return reservedCount
}
