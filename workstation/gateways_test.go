package workstation

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
)

func TestClientAdoptsOnlyLaterGateways(t *testing.T) {
	runSimulated(t, "new address", func(t *testing.T) {
		const expected = "moved:7400"
		cluster := newCluster(t, 4, 4)
		earlier, later := cluster.newClient(0, Config{}), cluster.newClient(0, Config{})
		requireValue(earlier.WaitForRound(t.Context(), 1))
		cluster.SetAddress(3, expected)
		cluster.EndRound(auditlog.OutcomeAborted)
		requireValue(later.WaitForRound(t.Context(), 2))
		for _, pair := range [][2]*Client{{later, earlier}, {earlier, later}} {
			err := pair[0].AdoptGateways(pair[1])
			if actual := pair[0].trust.GetValidators()[3].Address; err != nil || actual != expected {
				t.Errorf("the address is %q with error %v, expected %q", actual, err, expected)
			}
		}
	})
}
