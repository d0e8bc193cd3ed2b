package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// runUntilLastUploadTime leaves just enough time for an upload before the deadline.
func runUntilLastUploadTime(cluster *nodetest.Cluster) {
	cluster.RunFor(cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Remaining - 6*nodetest.Latency)
}

func startSlowUpload(cluster *nodetest.Cluster, member *nodetest.Workstation, responseTime time.Duration) {
	startDelayedUpload(cluster, member, func(int) time.Duration { return responseTime })
}

// No test in this file uploads an update twice.
func TestSlowCountersignatureNeedsNoSecondUpload(t *testing.T) {
	for name, isAtDeadline := range map[string]bool{"early": false, "at the deadline": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startSubmitPhase(t, 3)
			if isAtDeadline {
				runUntilLastUploadTime(cluster)
			}
			for index, responseTime := range []time.Duration{0, 0, 4 * time.Second} {
				startSlowUpload(cluster, cluster.Workstations[index], responseTime)
			}
			cluster.RequireSuccess(cluster.Workstations[:3]...)
		})
	}
}

func TestSlowMemberIsCreditedBesideAStreamOfFastOnes(t *testing.T) {
	cluster := startHospital(t)
	slow := cluster.Workstations[hospitalSize-1]
	startSlowUpload(cluster, slow, 4*time.Second)
	for _, fast := range cluster.Workstations[:hospitalSize-1] {
		startSlowUpload(cluster, fast, 0)
		cluster.RunFor(44 * time.Second / hospitalSize)
	}
	cluster.RequireSuccess(cluster.Workstations[:hospitalSize]...)
}

func TestOverloadedWorkstationsAreCreditedWithOneCountersignature(t *testing.T) {
	const workstationCount = 6
	cluster := startSubmitPhase(t, workstationCount, func(settings *membership.Settings) {
		settings.MaskLayerCount = 2
	})
	runUntilLastUploadTime(cluster)
	countersignatureCount := 0
	for index, member := range cluster.Workstations {
		startDelayedUpload(cluster, member, func(int) time.Duration {
			countersignatureCount++
			return time.Duration(8+4*(index%workstationCount)) * time.Second
		})
	}
	cluster.RequireSuccess(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
	if countersignatureCount != len(cluster.Workstations) {
		t.Errorf("countersignatureCount=%d, expected %d", countersignatureCount, len(cluster.Workstations))
	}
}

func TestSlowMemberIsCreditedBesideASilentOne(t *testing.T) {
	for _, responseTime := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 4 * time.Second} {
		t.Run(responseTime.String(), func(t *testing.T) {
			cluster := startSubmitPhase(t, 2)
			runUntilLastUploadTime(cluster)
			startSlowUpload(cluster, cluster.Workstations[0], -1)
			startSlowUpload(cluster, cluster.Workstations[1], responseTime)
			cluster.RequireSuccess(cluster.Workstations[1])
		})
	}
}

func TestPunctualUpdateIsCreditedAfterASlowVerification(t *testing.T) {
	cluster := startSubmitPhase(t, 1)
	runUntilLastUploadTime(cluster)
	for _, validator := range cluster.Validators {
		duration := time.Duration(validator.Index) * getGracePeriod(cluster)
		validator.ExtraWorkTimes = map[wire.Kind]time.Duration{wire.KindShardDelivery: duration}
	}
	cluster.Upload(cluster.Workstations[0])
}

func TestPunctualUpdatesAreCreditedByGatewaysWithSlowWorkers(t *testing.T) {
	cluster := startSubmitPhase(t, 2)
	runUntilLastUploadTime(cluster)
	for _, validator := range cluster.Validators {
		validator.ExtraTimerWorkTime = 6 * time.Second
	}
	cluster.Upload(cluster.Workstations...)
}

func TestOnlyOverloadedHospitalIsCreditedAfterTheGracePeriod(t *testing.T) {
	cluster := startSubmitPhase(t, 1)
	slow := cluster.Workstations[0]
	cluster.Upload(cluster.Workstations[1:]...)
	runUntilLastUploadTime(cluster)
	startSlowUpload(cluster, slow, getGracePeriod(cluster)+time.Second)
	cluster.WaitForResponses(slow)
	if slow.Response.Proof == nil {
		t.Errorf("the punctual update is refused: %v", slow.Response.Refusal)
	}
}

// Faulty member i answers draft i and each later one just after its timeout, and so returns for another draft.
func TestReturningFaultyColleaguesCostNoCredit(t *testing.T) {
	const faultyCount = 16
	cluster := startSubmitPhase(t, faultyCount+1)
	runUntilLastUploadTime(cluster)
	for index, member := range cluster.Workstations[:faultyCount] {
		startDelayedUpload(cluster, member, func(draftIndex int) time.Duration {
			if draftIndex < index {
				return 0
			}
			return max(300*time.Millisecond, 2600*time.Millisecond>>index)
		})
	}
	honest := cluster.Workstations[faultyCount]
	startSlowUpload(cluster, honest, 200*time.Millisecond)
	cluster.RequireSuccess(honest)
}

func TestOverloadPausesTheGracePeriodForABoundedTime(t *testing.T) {
	cluster := startSubmitPhase(t, 1)
	runUntilLastUploadTime(cluster)
	for _, validator := range cluster.Validators {
		validator.ExtraWorkTimes = map[wire.Kind]time.Duration{wire.KindShardDelivery: time.Hour}
	}
	member := cluster.Workstations[0]
	member.StartUpload(member.Home)
	requireRoundEndsWithin(t, cluster, cluster.GetUploadBound(0)+10*getGracePeriod(cluster)+2*time.Second)
}

func TestOneSlowHospitalDoesNotExtendTheBoundOfABareQuorum(t *testing.T) {
	cluster := startSubmitPhase(t, 2)
	cluster.Validators[3].Stop()
	runUntilLastUploadTime(cluster)
	startSlowUpload(cluster, cluster.Workstations[0], -1)
	startSlowUpload(cluster, cluster.Workstations[1], 6*time.Second)
	// The slow colleague answers two drafts.
	requireRoundEndsWithin(t, cluster, 2*6*time.Second+membership.MinBatchTime)
	cluster.RequireSuccess(cluster.Workstations[1])
}

func TestWorkstationThatHangsEarlyDoesNotHoldTheGracePeriod(t *testing.T) {
	cluster := startSubmitPhase(t, 1, usePhaseLength(30*time.Second))
	startSlowUpload(cluster, cluster.Workstations[0], -1)
	runUntilLastUploadTime(cluster)
	requireRoundEndsWithin(t, cluster, 2*time.Second)
}

func TestSlowestHospitalOfAnOverloadedConsortiumIsCredited(t *testing.T) {
	cluster := startSubmitPhase(t, 2)
	runUntilLastUploadTime(cluster)
	for index, seconds := range []int{30, 30, 6, 12, 6, 12, 6, 12} {
		startSlowUpload(cluster, cluster.Workstations[index], time.Duration(seconds)*time.Second)
	}
	cluster.RequireSuccess(cluster.Workstations...)
}

func TestWorkstationThatWasPausedOnceIsCreditedBesideHungColleagues(t *testing.T) {
	for _, hungCount := range []int{1, 3} {
		cluster := startSubmitPhase(t, 1+hungCount, usePhaseLength(40*time.Second))
		for _, hung := range cluster.Workstations[1 : 1+hungCount] {
			startSlowUpload(cluster, hung, -1)
		}
		startDelayedUpload(cluster, cluster.Workstations[0], func(draftIndex int) time.Duration {
			if draftIndex == 0 {
				return 35 * time.Second
			}
			return 0
		})
		cluster.RequireSuccess(cluster.Workstations[0])
	}
}

func TestPausesBeforeTheDeadlineDoNotExtendTheGracePeriod(t *testing.T) {
	cluster := startSubmitPhase(t, 2, usePhaseLength(40*time.Second))
	for index := range cluster.Validators {
		startSlowUpload(cluster, cluster.Workstations[2*index], 29*time.Second)
	}
	runUntilLastUploadTime(cluster)
	for index := range cluster.Validators {
		startSlowUpload(cluster, cluster.Workstations[2*index+1], -1)
	}
	requireRoundEndsWithin(t, cluster, getGracePeriod(cluster)+2*time.Second)
}

func TestAnswersToNoDraftDoNotExtendTheGracePeriod(t *testing.T) {
	cluster := startSubmitPhase(t, 1)
	runUntilLastUploadTime(cluster)
	for _, member := range cluster.Workstations {
		var answer func(nodetest.Session, *protocol.Response)
		answer = func(session nodetest.Session, response *protocol.Response) {
			if response.Commitment == nil {
				return
			}
			request, err := member.Update.Countersign(response.Commitment)
			cluster.RequireNoError(err)
			request.Digest = new(wire.Digest)
			cluster.RunAfter(time.Second, func() {
				session.HandleRequest(&request, func(next *protocol.Response) { answer(session, next) })
			})
		}
		member.SendUpdate(member.Home, answer)
	}
	requireRoundEndsWithin(t, cluster, getGracePeriod(cluster)+membership.MinBatchTime+time.Second)
}

func requireRoundEndsWithin(t *testing.T, cluster *nodetest.Cluster, timeout time.Duration) {
	t.Helper()
	cluster.RunFor(timeout)
	if round := cluster.Validators[0].Node.GetStatus().Round; round != 2 {
		t.Errorf("round=%d after %v, expected 2", round, timeout)
	}
}

// Validator 3 withholds its notice, so the close needs that of validator 0, whose workstations are slow.
func TestRemoteUploadsOfOneSlowHospitalAreNoWidespreadOverload(t *testing.T) {
	cluster := startSubmitPhase(t, 3)
	cluster.Upload(cluster.Workstations[3:]...)
	runUntilLastUploadTime(cluster)
	cluster.Validators[3].StopAsDrained(1, protocol.PhaseSubmit)
	for _, validator := range cluster.Validators[1:3] {
		cluster.Workstations[2].SendUpdate(validator, func(nodetest.Session, *protocol.Response) {})
	}
	startSlowUpload(cluster, cluster.Workstations[0], -1)
	startSlowUpload(cluster, cluster.Workstations[1], 4*time.Second)
	requireRoundEndsWithin(t, cluster, getGracePeriod(cluster)+membership.MinBatchTime)
}
