package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

func TestOpeningStatesTheLeadOfTheProvenRateAndTheEndOfThePeriod(t *testing.T) {
	const batchTime, period = 5 * time.Second, 10 * time.Minute
	cluster := startHospital(t, func(settings *membership.Settings) {
		settings.RoundPeriod = membership.Duration(period)
	})
	gateway := cluster.Validators[0]
	gateway.LinkRates.ProvenSend = computeRate(batchTime)
	response := gateway.Call(cluster.Workstations[0].Key, protocol.Request{Operation: protocol.GetOpening})
	if response.CutoffLead.Round(time.Second) != batchTime {
		t.Errorf("CutoffLead is %v, expected %v", response.CutoffLead, batchTime)
	}
	now := gateway.Node.Host.Now()
	expected := now.Truncate(period).Add(period).Sub(now)
	if (response.Remaining - expected).Abs() > time.Second {
		t.Errorf("Remaining is %v, expected %v", response.Remaining, expected)
	}
}
