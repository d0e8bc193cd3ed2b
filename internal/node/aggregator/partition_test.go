package aggregator_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// A validator withholds a shard or a sum from the victim and stops, so the result needs the victim's fetch.
func TestFetchResumesWithoutBackoffAfterPartition(t *testing.T) {
	const withholder, victim, maxDelay = 1, 2, 3 * transfer.StallTimeout
	for name, test := range map[string]struct {
		withheldKind, requestKind wire.Kind
		isInbound                 bool
	}{
		"lost shard requests": {wire.KindShardDelivery, wire.KindShardRequest, false},
		"lost shards":         {wire.KindShardDelivery, wire.KindShardRequest, true},
		"lost sum requests":   {wire.KindShardSum, wire.KindShardSumRequest, false},
		"lost sums":           {wire.KindShardSum, wire.KindShardSumRequest, true},
	} {
		// The durations are half of the longest backoff apart, so at most one ends just before a repetition.
		for _, duration := range []time.Duration{20 * time.Second, 28 * time.Second} {
			t.Run(fmt.Sprint(name, " for ", duration), func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 4, 2)
				cluster.CheckIn(cluster.Workstations...)
				cluster.Mask(cluster.Workstations...)
				cluster.Intercept = func(envelope *nodetest.Envelope) {
					kind := envelope.Message.Kind
					isWithheld := kind == test.withheldKind && envelope.To == victim ||
						kind == wire.KindShardSumDigest || len(envelope.ListPayloads(protocol.PayloadResult)) > 0
					envelope.IsDropped = isWithheld && envelope.From == withholder || kind == test.requestKind ||
						isStripeMessage(envelope)
				}
				cluster.Upload(cluster.Workstations...)
				cluster.RunFor(2 * transfer.StallTimeout)
				cluster.Validators[withholder].Stop()
				cluster.Intercept = func(envelope *nodetest.Envelope) {
					envelope.IsDropped = test.isInbound && envelope.To == victim ||
						!test.isInbound && envelope.From == victim
				}
				cluster.RunFor(duration)
				cluster.Intercept = nil
				reconnectedAt := cluster.GetTime()
				cluster.RequirePublished(cluster.Workstations...)
				delay := getFirstRoundStatistics(cluster.Validators[victim]).DecodedAt.Sub(reconnectedAt)
				if delay <= 0 || delay > maxDelay {
					t.Errorf("the sum is decoded %v after the partition, expected between 0 and %v", delay, maxDelay)
				}
			})
		}
	}
}
