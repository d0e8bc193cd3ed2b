package injector

import (
	"path/filepath"
	"slices"

	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/bench/shaping"
)

// proxySettings is the argument of ProxyCommand, in JSON.
type proxySettings struct {
	Topology shaping.Topology
	// Address is that of the proxy's own validator.
	Address string
}

// NeedsProxies reports whether validators must dial through proxies in a run of plan.
func NeedsProxies(plan *scenario.Scenario) bool {
	return len(plan.Links) > 0 || slices.ContainsFunc(plan.ValidatorFaults, func(fault scenario.ValidatorFault) bool {
		return fault.Kind == scenario.Partition
	})
}

func (injector *Injector) getTopology() shaping.Topology {
	topology := shaping.Topology{StatePath: filepath.Join(injector.Layout.Directory, "link-queues")}
	for index, hospital := range injector.Genesis.Membership.Hospitals {
		topology.Addresses = append(topology.Addresses, hospital.ListAddresses())
		topology.Links = append(topology.Links, injector.Scenario.FindLink(index))
	}
	return topology
}

// GetLinkTimes returns the use so far of the emulated links of this machine's hospitals. The receiver may be nil.
func (injector *Injector) GetLinkTimes() map[int]record.LinkTimes {
	if injector == nil || len(injector.Scenario.Links) == 0 {
		return nil
	}
	times := map[int]record.LinkTimes{}
	for _, hospital := range injector.Hospitals {
		gate := injector.GetGate(hospital)
		sending, receiving := gate.Network.GetBusyTimes(gate.Address)
		times[hospital] = record.LinkTimes{Sending: sending.Seconds(), Receiving: receiving.Seconds()}
	}
	return times
}
