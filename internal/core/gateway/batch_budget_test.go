package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// In this file, rounds have two mask layers, and the workstations of hospital 0 have 4 times the others' weight.
// Five of them need three batches, and twelve need two.

func newUnequalCluster(
	t *testing.T, workstationCount int, adjustments ...func(*membership.Settings),
) *nodetest.Cluster {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, workstationCount,
		append(adjustments, nodetest.InvestigateEveryRound, usePhaseLength(45*time.Second))...)
	for index, workstation := range cluster.Workstations {
		workstation.SampleCount = 2
		if index < workstationCount {
			workstation.SampleCount = 8
		}
	}
	return cluster
}

// creditLightHospitals returns the workstations of hospital 0, which have masked their updates.
func creditLightHospitals(cluster *nodetest.Cluster) (heavy []*nodetest.Workstation) {
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	heavyCount := len(cluster.Workstations) / 4
	cluster.Upload(cluster.Workstations[heavyCount:]...)
	return cluster.Workstations[:heavyCount]
}

func limitOwnBatches(limit int) func(*membership.Settings) {
	return func(settings *membership.Settings) { settings.OwnBatchLimit = limit }
}

func useShortGracePeriod(settings *membership.Settings) {
	settings.GracePeriod = membership.Duration(time.Second)
}

// Single updates take every slot that accrues. Those at the deadline have more of the weight than one batch may hold.
func TestHeavyHospitalIsCreditedAtTheDeadline(t *testing.T) {
	for _, ownBatchLimit := range []int{2, 3, 4, 12} {
		t.Run(fmt.Sprint("ownBatchLimit=", ownBatchLimit), func(t *testing.T) {
			const earlyCount = 4
			cluster := newUnequalCluster(t, 12, limitOwnBatches(ownBatchLimit), limitBatchSize(1))
			heavy := creditLightHospitals(cluster)
			spreadUploads(cluster, heavy[:earlyCount])
			cluster.Upload(heavy[earlyCount:]...)
			cluster.RequireSuccess(heavy...)
			cluster.RequirePublished(cluster.Workstations...)
		})
	}
}

// One batch is in transit at the deadline, and each takes the time that the approved rate allows.
func TestSplitBatchesCrossASlowLinkWithinTheBound(t *testing.T) {
	cluster := newUnequalCluster(t, 6, useShortGracePeriod, limitBatchSize(1))
	heavy := creditLightHospitals(cluster)
	limitUplink(cluster, 0, membership.MinBatchTime)
	runUntilBeforeDeadline(cluster, 200*time.Millisecond)
	heavy[0].StartUpload(heavy[0].Home)
	cluster.RunFor(200*time.Millisecond - nodetest.Latency/2)
	cluster.Upload(heavy[1:]...)
	cluster.RequireSuccess(heavy[0])
	cluster.RequirePublished(cluster.Workstations...)
	requireBatchSizes(t, cluster, 1, 3, 2)
}

func TestSplitBatchesAreCreditedAfterATakeover(t *testing.T) {
	for _, isStandby := range []bool{true, false} {
		t.Run(fmt.Sprint("isStandby=", isStandby), func(t *testing.T) {
			cluster := newUnequalCluster(t, 5, useShortGracePeriod)
			failed, substitute := cluster.Validators[0], cluster.Validators[1]
			if isStandby {
				substitute = failed.AddStandby()
				cluster.RunFor(time.Second)
			}
			heavy := creditLightHospitals(cluster)
			limitUplink(cluster, substitute.Index, membership.MinBatchTime)
			runUntilBeforeDeadline(cluster, 200*time.Millisecond)
			for _, workstation := range heavy {
				workstation.SendUpdate(failed, func(nodetest.Session, *protocol.Response) {})
			}
			cluster.RunFor(600 * time.Millisecond)
			failed.Stop()
			// The workstations need this long to leave a gateway that has lost its link.
			cluster.RunFor(7500 * time.Millisecond)
			for _, workstation := range heavy {
				workstation.Home = substitute
				workstation.IsRepeated = true
			}
			cluster.Upload(heavy...)
			cluster.RequirePublished(cluster.Workstations...)
		})
	}
}

// The interrupted batch still holds a slot, and the workstations of a member have no other gateway.
func TestRestartDuringTheSplitBatchesOfAMemberCostsNoCredit(t *testing.T) {
	t.Parallel()
	const validatorCount, workstationCount = 4, 12
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, workstationCount, nodetest.ParameterCount,
		usePhaseLength(time.Minute), nodetest.InvestigateEveryRound, limitOwnBatches(3))
	member := cluster.Validators[validatorCount]
	member.Start()
	cluster.WaitUntil("the member's readiness", member.Core.IsReady)
	for _, workstation := range cluster.Workstations[:validatorCount*workstationCount] {
		workstation.SampleCount = 2
	}
	heavy := cluster.Workstations[validatorCount*workstationCount:]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(heavy...)
	cluster.Upload(heavy[0])
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindAcknowledgement
	}
	for _, workstation := range heavy[1:] {
		workstation.StartUpload(member)
	}
	cluster.RunFor(time.Second)
	member.Stop()
	cluster.Intercept = nil
	member.Start()
	cluster.WaitUntil("the member's readiness", member.Core.IsReady)
	// The first replacement stays pending for longer than the gateway repeats a refused delivery.
	resumeAt := cluster.GetTime().Add(5 * time.Second)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if len(envelope.ListPayloads(protocol.PayloadBatch)) > 0 {
			envelope.Delay += max(0, resumeAt.Sub(cluster.GetTime()))
		}
	}
	slices.Reverse(heavy[1:])
	cluster.Upload(heavy[1:]...)
}

func TestInvestigationOfSplitBatchesNamesTheSourceOfGarbage(t *testing.T) {
	const workstationCount = 5
	for _, faultyIndex := range []int{0, workstationCount - 1, workstationCount} {
		t.Run(fmt.Sprint("faultyIndex=", faultyIndex), func(t *testing.T) {
			cluster := newUnequalCluster(t, workstationCount)
			all := cluster.Workstations
			cluster.CheckIn(all...)
			cluster.Mask(slices.Delete(slices.Clone(all), faultyIndex, faultyIndex+1)...)
			all[faultyIndex].MaskGarbage(0, 1)
			cluster.Upload(all...)
			requireBatchSizes(t, cluster, 2, 2, 1)
			cluster.WaitForInvestigation(1)
			verdicts := nodetest.ListEntries[auditlog.Verdict](cluster.Validators[0], auditlog.TypeVerdict)
			expected := fmt.Sprint("hospital-", faultyIndex/workstationCount)
			if len(verdicts) != 1 || verdicts[0].Hospital != expected {
				t.Errorf("the verdicts are %+v, expected one for %s", verdicts, expected)
			}
		})
	}
}
