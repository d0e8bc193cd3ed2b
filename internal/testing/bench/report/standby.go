package report

import (
	"cmp"

	"tavora.example/fedledger/internal/testing/bench/record"
)

// addStandbys adds what the standby gateways used in round, and how long they took to fetch its model.
func (run *mergedRun) addStandbys(round *Round, times *roundTimes) {
	for _, standby := range run.standbys {
		if usage := standby.Usage[round.Round]; usage != nil {
			round.TotalCPUSeconds += usage.CPUSeconds
			round.MaxStandbyRSSBytes = max(round.MaxStandbyRSSBytes, usage.MaxRSSBytes)
			if standby.Index < len(run.validators) {
				validatorUsage := cmp.Or(run.validators[standby.Index].Usage[round.Round], &record.Usage{})
				round.MaxEgressBytes = max(round.MaxEgressBytes, validatorUsage.EgressBytes+usage.EgressBytes)
			}
		}
		last := getLastObservation(standby, round.Round)
		if standby.HasFaultBetween(times.openedAt, times.endedAt) {
			round.FaultyStandbys = append(round.FaultyStandbys, standby.Index)
		} else {
			round.StandbyModelSeconds = max(round.StandbyModelSeconds, getSecondsBetween(last.EndedAt, last.ServedAt))
		}
	}
}

// addMembers adds what the members' gateways used in round, and lists those with a fault among the faulty validators.
func (run *mergedRun) addMembers(round *Round, times *roundTimes) {
	for _, member := range run.members {
		if usage := member.Usage[round.Round]; usage != nil {
			round.TotalCPUSeconds += usage.CPUSeconds
			round.MaxMemberCPUSeconds = max(round.MaxMemberCPUSeconds, usage.CPUSeconds)
			round.MaxMemberRSSBytes = max(round.MaxMemberRSSBytes, usage.MaxRSSBytes)
		}
		if member.HasFaultBetween(times.openedAt, times.endedAt) {
			round.FaultyValidators = append(round.FaultyValidators, member.Index)
		}
	}
}

// listFaults returns the history of each of processes that had a fault.
func listFaults(processes []*record.Validator) (histories []ValidatorFaults) {
	for _, process := range processes {
		if len(process.Faults) > 0 {
			histories = append(histories, ValidatorFaults{process.Index, process.Faults, process.Actions})
		}
	}
	return histories
}
