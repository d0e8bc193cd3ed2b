package aggregator_test

import (
	"testing"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// A small model has one stripe, which a slow validator gets from the others before it has recovered any secret.
func TestValidatorThatExpandsNoStripeVotesForTheSameSeed(t *testing.T) {
	const slow, silent = 3, 2
	cluster := startSubmitPhase(t, 4, 1)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		delayLedgerOf(slow, envelope)
		envelope.IsDropped = envelope.From == silent && len(envelope.ListPayloads(protocol.PayloadResult)) > 0
	}
	cluster.Upload(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
}
