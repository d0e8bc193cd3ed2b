package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// Validator 3 is outside the quorum of gateway 0, which seals two batches.
func TestSlowLinkCarriesSpareShardsOnlyWhenTheyAreNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		startDelay time.Duration
		// From silentAfter acknowledgements on, validator 1 sends none.
		silentAfter, expectedCount int
	}{
		"only the head":              {silentAfter: 2, expectedCount: 1},
		"after the cutoff":           {startDelay: 40 * time.Second, silentAfter: 2, expectedCount: 2},
		"silent validator":           {silentAfter: 0, expectedCount: 2},
		"validator silent for child": {silentAfter: 1, expectedCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startHospital(t, limitBatchSize(1))
			cluster.Validators[0].LinkRates.Send = computeRate(6 * time.Second)
			cluster.RunFor(test.startDelay)
			shardCount := 0
			acknowledgementCount := 0
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				switch message := envelope.Message; {
				case message.Kind == wire.KindShardDelivery && envelope.To == 3 && len(message.Body) > 0:
					shardCount++
				case message.Kind == wire.KindAcknowledgement && envelope.From == 1:
					envelope.IsDropped = acknowledgementCount >= test.silentAfter
					acknowledgementCount++
				}
			}
			maxWait := runArrivals(cluster, listTimes(2, 0, 0))
			cluster.RunFor(time.Second)
			if shardCount != test.expectedCount || maxWait > 1500*time.Millisecond {
				t.Errorf("validator 3 got %d shards and a receipt took %v, expected %d and at most 1.5s",
					shardCount, maxWait, test.expectedCount)
			}
		})
	}
}
