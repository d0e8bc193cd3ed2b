package aggregator_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// A small model has one stripe, which a slow validator gets from the others before it has recovered any secret.
func TestValidatorThatExpandsNoStripeVotesForTheSameSeed(t *testing.T) {
	const slow, silent = 3, 2
	cluster := startSubmitPhase(t, 4, 1)
	cluster.Validators[slow].ExtraTimerWorkTime = 20 * time.Millisecond
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		delayLedgerOf(slow, ledgerLag, envelope)
		// The recovery messages arrive after their blocks, so they are executed before the slow job gives the seed.
		if envelope.To == slow && len(envelope.ListPayloads(protocol.PayloadRecovery)) > 0 {
			envelope.Delay *= 2
		}
		envelope.IsDropped = envelope.From == silent && len(envelope.ListPayloads(protocol.PayloadResult)) > 0
	}
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
}
