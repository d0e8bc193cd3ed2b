package server

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func (session *testSession) SetWorkCharger(charge func(time.Duration)) { session.chargeWork = charge }

func TestWorkThatASessionChargesDelaysTheNextRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 100 * time.Millisecond
		fixture := startFixture(t, nil)
		fixture.call(t, protocol.GetStatus)
		// The first charge only overdraws the key's allowance.
		fixture.chargeWork(cost)
		fixture.chargeWork(cost)
		startedAt := time.Now()
		fixture.call(t, protocol.GetStatus)
		if delay := time.Since(startedAt); delay < cost {
			t.Errorf("the request waited for %v, expected at least %v", delay, cost)
		}
	})
}
