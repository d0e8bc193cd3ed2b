package workstation

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestPeriodEndFollowsTheGatewaysClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expected = 77 * time.Second
		cluster := newCluster(t, 4, 1)
		cluster.setBehavior(editResponse(func(response *protocol.Response) { response.Remaining = expected }),
			cluster.listOrder()...)
		round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
		if actual := time.Until(round.GetPeriodEnd()); actual != expected {
			t.Errorf("the period ends in %v, expected %v", actual, expected)
		}
	})
}
