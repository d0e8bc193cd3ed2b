package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestNoBatchSettingLosesAPunctualUpdate(t *testing.T) {
	const validatorCount, workstationCount = 4, 75
	for _, budget := range []int{2, 12, 96, 1024} {
		t.Run(fmt.Sprint("own_batch_budget=", budget), func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, workstationCount, nodetest.ParameterCount,
				limitBatchSize(1), func(settings *membership.Settings) {
					settings.OwnBatchLimit = budget
					settings.MinSurvivorFraction = 0.01
				})
			member := cluster.Validators[validatorCount]
			member.Start()
			cluster.WaitUntil("the member's readiness", member.Core.IsReady)
			all := cluster.Workstations
			punctual := slices.Concat(all[:workstationCount+3], all[2*workstationCount:][:3],
				all[validatorCount*workstationCount:])
			cluster.CheckIn(punctual...)
			cluster.Mask(punctual...)
			// Each gateway waits in vain for one workstation.
			punctual = punctual[1 : len(punctual)-1]
			for _, workstation := range punctual {
				workstation.StartUpload(workstation.Home)
				cluster.RunFor(2 * nodetest.Latency)
			}
			cluster.RequireSuccess(punctual...)
			cluster.RequirePublished(punctual...)
		})
	}
}

// Faulty member i is silent from draft i on, and each countersignature takes the time that is allowed for its evidence.
func TestSixteenFaultyColleaguesCostNoCreditWithTwoMaskLayers(t *testing.T) {
	const faultyCount, evidenceTime = 16, 200 * time.Millisecond
	cluster := nodetest.NewCluster(t, 4, faultyCount+1, func(settings *membership.Settings) {
		settings.MaskLayerCount = 2
		settings.MinSurvivorFraction = 0.01
	})
	own := cluster.Workstations[:faultyCount+1]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(own...)
	cluster.RunFor(own[0].FetchRoster(own[0].Home).Remaining - 6*nodetest.Latency)
	for index, member := range own {
		startDelayedUpload(cluster, member, func(draftIndex int) time.Duration {
			if index < faultyCount && draftIndex >= index {
				return -1
			}
			return evidenceTime
		})
	}
	cluster.RequireSuccess(own[faultyCount])
}
