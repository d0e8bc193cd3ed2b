package runner

import (
	"fmt"
	"net"
	"slices"
	"strconv"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

const (
	// standbyPortOffset is the default distance from a validator's port to that of its standby.
	standbyPortOffset = 1000
	// referenceCount allows for one followed validator that lags, or that fails as the leader.
	referenceCount = 2
)

// completeAddresses returns the address of each hospital of input, followed by that of each standby gateway. Given only
// the validators' addresses, it puts hospital i on the machine of validator i modulo n, at the next port.
func completeAddresses(input *scenario.Scenario, addresses []string) ([]string, error) {
	hospitalCount := len(input.Hospitals)
	validatorCount := input.CountValidators()
	processCount := hospitalCount
	if input.HasStandbys {
		processCount *= 2
	}
	if !slices.Contains([]int{validatorCount, hospitalCount, processCount}, len(addresses)) {
		return nil, fmt.Errorf("%d addresses are given, expected one for each of %d validators",
			len(addresses), validatorCount)
	}
	completed := slices.Clone(addresses)
	for index := len(addresses); index < processCount; index++ {
		previous := completed[index-validatorCount]
		portOffset := 1
		if index >= hospitalCount {
			previous = completed[index-hospitalCount]
			portOffset = standbyPortOffset
		}
		host, portText, addressErr := net.SplitHostPort(previous)
		port, portErr := strconv.Atoi(portText)
		if addressErr != nil || portErr != nil {
			return nil, fmt.Errorf("address is %q, expected HOST:PORT", previous)
		}
		completed = append(completed, net.JoinHostPort(host, strconv.Itoa(port+portOffset)))
	}
	return completed, nil
}

func (site *site) listProcesses() []int {
	return localcluster.ListProcesses(site.plan.genesis, site.hospitals)
}

// listReferences returns the validators that show the progress while the local ones are down: those that no fault
// lists, or else those whose faults end. All machines use one key, of which a validator keeps few connections, so
// each machine follows other validators.
func (site *site) listReferences() (references []int) {
	input := site.plan.scenario
	if len(input.ValidatorFaults) == 0 && !site.isExternal {
		return nil
	}
	candidates := slices.DeleteFunc(input.ListValidators(), input.IsListedAsFaulty)
	if len(candidates) == 0 {
		candidates = slices.DeleteFunc(input.ListValidators(), func(index int) bool {
			return !site.plan.isRestartExpected(index)
		})
	}
	first := site.hospitals[0] + 1
	if slices.ContainsFunc(input.ValidatorFaults, func(fault scenario.ValidatorFault) bool {
		return fault.Validators.IsLeader
	}) {
		first = max(0, len(candidates)-referenceCount) // All machines must agree on the leader.
	}
	for offset := range min(referenceCount, len(candidates)) {
		references = append(references, candidates[(first+offset)%len(candidates)])
	}
	return references
}

// isRestartExpected reports that the scenario lists a fault of the process at index, and that all of those end.
func (source *plan) isRestartExpected(index int) (isExpected bool) {
	for _, fault := range source.scenario.ValidatorFaults {
		if !slices.Contains(fault.Validators.Indexes, index) && !slices.Contains(fault.ListStandbyIndexes(), index) {
			continue
		}
		if fault.Duration == nil {
			return false
		}
		isExpected = true
	}
	return isExpected
}

// separateOutages keeps each external process healthy that has no fault in the scenario and answered again, so that
// its delays count toward the figures and its workstations must be credited.
func (source *plan) separateOutages(part *record.Part) {
	for _, process := range part.Validators {
		isListed := slices.ContainsFunc(source.scenario.ValidatorFaults, func(fault scenario.ValidatorFault) bool {
			return fault.Validators.IsLeader ||
				slices.Contains(slices.Concat(fault.Validators.Indexes, fault.ListStandbyIndexes()), process.Index)
		})
		if !isListed && process.MustExport() {
			process.Outages, process.Faults = process.Faults, nil
		}
	}
}

// separateLightGateways moves records from part.Validators to part.Standbys and part.Members.
func (source *plan) separateLightGateways(part *record.Part) {
	processes := part.Validators
	part.Validators = nil
	for _, process := range processes {
		hospital, isStandby := localcluster.SplitIndex(process.Index)
		process.Index = hospital
		switch {
		case isStandby:
			part.Standbys = append(part.Standbys, process)
		case source.scenario.IsLightGateway(hospital):
			part.Members = append(part.Members, process)
		default:
			part.Validators = append(part.Validators, process)
		}
	}
}
