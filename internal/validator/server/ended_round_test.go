package server

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer/pacing"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/transport/ratelimit"
)

// The fixture's requests name round 7. The key has spent half of its allowance, and its hospital's account is in debt.
func TestRequestAboutAnEndedRoundLeavesTheAllowanceToTheCurrentOne(t *testing.T) {
	for currentRound, expectsDelay := range map[uint64]bool{7: false, 8: true} {
		synctest.Test(t, func(t *testing.T) {
			var acceptor *transport.Acceptor
			fixture := startConfiguredFixture(t, nil, pacing.Limits{}, func(created *transport.Acceptor) {
				acceptor = created
			})
			fixture.call(t, protocol.GetStatus)
			fixture.chargeWork(ratelimit.RoundCost)
			fixture.chargeWork(100 * time.Millisecond)
			acceptor.SetPolicy(ratelimit.Policy{Round: currentRound})
			fixture.chargeWork(ratelimit.RoundCost / 2)
			startedAt := time.Now()
			fixture.call(t, protocol.GetStatus)
			if delay := time.Since(startedAt); (delay > 0) != expectsDelay {
				t.Errorf("currentRound=%d: delay=%v, expectsDelay=%v", currentRound, delay, expectsDelay)
			}
		})
	}
}
