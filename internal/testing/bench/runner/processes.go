package runner

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/bench/fleet"
	"tavora.example/fedledger/internal/testing/bench/monitor"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

const (
	// standbyPortOffset is the default distance from a validator's port to that of its standby.
	standbyPortOffset = 1000
	// downloadDelay lets the other machines finish the last round before the model download loads their links.
	downloadDelay = 2 * time.Second
)

// completeAddresses returns the address of each validator of input, followed by that of each standby gateway.
func completeAddresses(input *scenario.Scenario, addresses []string) ([]string, error) {
	count := len(input.Hospitals)
	switch {
	case input.HasStandbys && len(addresses) == 2*count, !input.HasStandbys && len(addresses) == count:
		return addresses, nil
	case len(addresses) != count:
		return nil, fmt.Errorf("%d addresses are given, expected one for each of %d hospitals", len(addresses), count)
	}
	completed := slices.Clone(addresses)
	for _, address := range addresses {
		host, portText, addressErr := net.SplitHostPort(address)
		port, portErr := strconv.Atoi(portText)
		if addressErr != nil || portErr != nil {
			return nil, fmt.Errorf("address is %q, expected HOST:PORT", address)
		}
		completed = append(completed, net.JoinHostPort(host, strconv.Itoa(port+standbyPortOffset)))
	}
	return completed, nil
}

func (site *site) listProcesses() []int {
	return localcluster.ListProcesses(site.plan.genesis, site.hospitals)
}

// listReferences returns the validators that show the progress while the local ones are down. Any f external
// validators may be killed without the scenario saying so, so a machine then follows the f that come after its own.
func (site *site) listReferences() (references []int) {
	if !site.isExternal {
		return site.plan.listReferences()
	}
	count := len(site.plan.scenario.Hospitals)
	for offset := range identity.GetFaultLimit(count) {
		references = append(references, (site.hospitals[0]+1+offset)%count)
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

// separateStandbys moves the records of the standby gateways from part.Validators to part.Standbys.
func separateStandbys(part *record.Part) {
	processes := part.Validators
	part.Validators = nil
	for _, process := range processes {
		hospital, isStandby := localcluster.SplitIndex(process.Index)
		process.Index = hospital
		if isStandby {
			part.Standbys = append(part.Standbys, process)
		} else {
			part.Validators = append(part.Validators, process)
		}
	}
}

func (site *site) measureModelDownload(ctx context.Context, workstations *fleet.Fleet) time.Duration {
	if len(site.hospitals) < len(site.plan.scenario.Hospitals) {
		_ = monitor.Sleep(ctx, downloadDelay) // The download ends with ctx too.
	}
	return workstations.MeasureModelDownload(ctx)
}
