package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func runUntilBeforeDeadline(cluster *nodetest.Cluster, lead time.Duration) {
	workstation := cluster.Workstations[0]
	cluster.RunFor(workstation.FetchRoster(workstation.Home).Remaining - lead)
}

// Faulty member i is silent from draft 2i on, which leaves draft 2i+1 for its second upload.
func TestSecondUploadsOfSixteenFaultyColleaguesCostNoCredit(t *testing.T) {
	const faultyCount = 16
	cluster := startHospital(t)
	own := cluster.Workstations[:faultyCount+1]
	runUntilBeforeDeadline(cluster, 200*time.Millisecond)
	for index, member := range own {
		startDelayedUpload(cluster, member, func(draftIndex int) time.Duration {
			if index < faultyCount && draftIndex >= 2*index {
				return -1
			}
			return 100 * time.Millisecond
		})
	}
	cluster.RunFor(nodetest.Latency)
	for _, member := range own[:faultyCount] {
		replayUpload(cluster, member, make([]byte, len(field.AsBytes(member.Update.GetVector()))))
	}
	cluster.RequireSuccess(own[faultyCount])
}

func TestUpdateBehindAReplayIsCreditedAfterTheDeadline(t *testing.T) {
	cluster := startHospital(t)
	own := cluster.Workstations[:2]
	runUntilBeforeDeadline(cluster, 200*time.Millisecond)
	replayUpload(cluster, own[0], make([]byte, len(field.AsBytes(own[0].Update.GetVector()))))
	cluster.Upload(own...)
}

// limitUplink makes the shards that gateway sends to each validator queue, and take batchTime each.
func limitUplink(cluster *nodetest.Cluster, gateway int, batchTime time.Duration) {
	idleTimes := make([]time.Duration, len(cluster.Validators))
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		if envelope.From != gateway || kind != wire.KindShardDelivery && kind != wire.KindShardProbe {
			return
		}
		idleTimes[envelope.To] = max(idleTimes[envelope.To], cluster.Elapsed)
		if len(envelope.Message.Body) > 0 {
			idleTimes[envelope.To] += batchTime
		}
		envelope.Delay = idleTimes[envelope.To] - cluster.Elapsed + nodetest.Latency
	}
}

func TestSmallBatchesOnASlowLinkLoseNoPunctualUpdate(t *testing.T) {
	const batchTime, updateCount = 2 * time.Second, 12
	for _, isRateKnown := range []bool{false, true} {
		for _, isAnyMissing := range []bool{false, true} {
			t.Run(fmt.Sprintf("isRateKnown=%t,isAnyMissing=%t", isRateKnown, isAnyMissing), func(t *testing.T) {
				cluster := startSubmitPhase(t, updateCount, usePhaseLength(45*time.Second), limitBatchSize(1))
				cluster.Validators[0].LinkRates.ProvenSend = computeRate(batchTime)
				if isRateKnown {
					cluster.Validators[0].LinkRates.Send = computeRate(batchTime)
				}
				limitUplink(cluster, 0, batchTime)
				punctual := cluster.Workstations[:updateCount]
				if isAnyMissing {
					punctual = punctual[1:]
				}
				runUntilBeforeDeadline(cluster, 3*batchTime)
				cluster.Upload(punctual...)
			})
		}
	}
}

func TestSmallBatchesLoseNoUpdateAtARemoteGateway(t *testing.T) {
	cluster := startHospital(t, limitBatchSize(1))
	own := cluster.Workstations[:hospitalSize]
	for _, member := range own {
		member.StartUpload(cluster.Validators[1])
	}
	cluster.RequireSuccess(own...)
}
