package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// Validator 3 is outside the quorum of gateway 0, which seals two batches.
func TestSlowLinkCarriesSpareShardsOnlyWhenTheyAreNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		// From silentAfter acknowledgements on, validator 1 sends none.
		silentAfter, expectedCount int
	}{
		"only the head":              {silentAfter: 2, expectedCount: 1},
		"silent validator":           {silentAfter: 0, expectedCount: 2},
		"validator silent for child": {silentAfter: 1, expectedCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startHospital(t, limitBatchSize(1))
			cluster.Validators[0].LinkRates.Send = computeRate(6 * time.Second)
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

// max_batch_size does not apply after the cutoff, so the second update starts once the first is sealed.
func TestSpareShardsAreNotHeldAfterTheCutoff(t *testing.T) {
	cluster := startSubmitPhase(t, 2, usePhaseLength(45*time.Second))
	gateway := cluster.Validators[0]
	gateway.LinkRates.Send = computeRate(6 * time.Second)
	cluster.RunFor(40 * time.Second)
	shardCounts := map[int]int{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardDelivery && len(envelope.Message.Body) > 0 {
			shardCounts[envelope.To]++
		}
	}
	start := cluster.Elapsed
	cluster.Workstations[0].StartUpload(gateway)
	cluster.WaitUntil("the first shard", func() bool { return len(shardCounts) > 0 })
	cluster.Workstations[1].StartUpload(gateway)
	cluster.RequireSuccess(cluster.Workstations[:2]...)
	elapsed := cluster.Elapsed - start
	cluster.RunFor(time.Second)
	if shardCounts[3] != 2 || elapsed > 1500*time.Millisecond {
		t.Errorf("validator 3 got %d shards and the receipts took %v, expected 2 and at most 1.5s",
			shardCounts[3], elapsed)
	}
}

// The stalled upload holds the spare shards beyond the grace period, and its credit then ends the chain.
func TestSpareShardsAreSentWhenAnotherGatewayCreditsTheLastWorkstation(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2, func(settings *membership.Settings) {
		settings.SubmitTimeout = membership.Duration(time.Minute)
	})
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Validators[0].LinkRates.Send = computeRate(6 * time.Second)
	stalled := cluster.Workstations[1]
	openUploadSession(cluster, stalled)
	cluster.Upload(cluster.Workstations[0])
	cluster.RunFor(time.Duration(cluster.Genesis.Membership.Settings.GracePeriod) + time.Second)
	shardCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardDelivery && envelope.From == 0 && envelope.To == 3 {
			shardCount++
		}
	}
	stalled.StartUpload(cluster.Validators[1])
	cluster.RequireSuccess(stalled)
	cluster.RunFor(time.Second)
	if shardCount != 1 {
		t.Errorf("validator 3 got %d shards of the head, expected 1", shardCount)
	}
}

func TestSpareShardsOfTheLastBatchDoNotWaitForItsCertificate(t *testing.T) {
	cluster := startSubmitPhase(t, 2, usePhaseLength(45*time.Second))
	gateway := cluster.Validators[0]
	gateway.LinkRates.Send = computeRate(6 * time.Second)
	shardCounts := map[int]int{}
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindShardDelivery && len(envelope.Message.Body) > 0 {
			shardCounts[envelope.To]++
			envelope.Delay = 5 * time.Second
		}
	}
	for _, workstation := range cluster.Workstations[:2] {
		workstation.StartUpload(gateway)
	}
	cluster.RunFor(time.Second / 2)
	if shardCounts[3] != 1 {
		t.Errorf("validator 3 was sent %d shards, expected 1", shardCounts[3])
	}
}
