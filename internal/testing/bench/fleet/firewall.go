package fleet

import (
	"net/http"

	"tavora.example/fedledger/internal/testing/bench/partition"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/workstation"
)

// wrapFirewall applies the scenario's firewall, if it has one.
func (simulated *member) wrapFirewall(inner http.RoundTripper) http.RoundTripper {
	mode := simulated.fleet.Scenario.Firewall
	if mode == "" {
		return inner
	}
	return partition.Firewall{
		AllowedAddresses: simulated.getOwnHospital().ListAddresses(), DropsPackets: mode == scenario.FirewallDrop,
	}.WrapRoundTripper(inner)
}

// settleEvent adds event once the workstation has asked for its outcome, as an agent does after a restart.
func (simulated *member) settleEvent(event record.Event) {
	fleet := simulated.fleet
	fleet.group.Go(func() error {
		<-fleet.roundContexts[event.Round].Done()
		_, err := simulated.client.GetReceipt(fleet.callContext, uint64(event.Round))
		event.SettledOutcome = string(workstation.GetOutcome(err))
		fleet.addEvent(event)
		return nil
	})
}
