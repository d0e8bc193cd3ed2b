package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The work of 4 s, half of the phase, takes 80 s. So do the answers of some workstations, while others are lucky.
func TestStarvationCostsNoUploadItsCredit(t *testing.T) {
	const workstationCount = 8
	cluster := startSubmitPhase(t, workstationCount)
	cluster.SetSlowdown(host.MaxSlowdown)
	for position := range workstationCount {
		for hospital := range cluster.Validators {
			responseTime := time.Duration(position%3) * 15 * time.Second
			startSlowUpload(cluster, cluster.Workstations[hospital*workstationCount+position], responseTime)
		}
		cluster.RunFor(10 * time.Second)
	}
	cluster.RunFor(time.Minute)
	cluster.RequireSuccess(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestStarvationCostsNoCheckInItsAdmission(t *testing.T) {
	const workstationCount = 24
	cluster := nodetest.NewCluster(t, 4, workstationCount)
	for _, member := range cluster.Workstations {
		member.Prepare(member.Home)
	}
	cluster.SetSlowdown(host.MaxSlowdown)
	for position := range workstationCount {
		for hospital := range cluster.Validators {
			member := cluster.Workstations[hospital*workstationCount+position]
			member.StartCheckIn(member.Home)
		}
		cluster.RunFor(3 * time.Second)
	}
	cluster.RequireSuccess(cluster.Workstations...)
}

// Only the workstations are overloaded, and those of the last hospital all begin after the deadline.
func TestUploadsThatStillArriveEverywhereAtTheDeadlineAreCredited(t *testing.T) {
	const workstationCount = 8
	cluster := startSubmitPhase(t, workstationCount)
	cluster.RunFor(nodetest.PhaseTimeout - time.Second)
	for position := range workstationCount {
		for hospital := range 3 {
			startSlowUpload(cluster, cluster.Workstations[hospital*workstationCount+position], time.Second)
		}
		cluster.RunFor(500 * time.Millisecond)
	}
	cluster.Upload(cluster.Workstations[3*workstationCount:]...)
	cluster.RequireSuccess(cluster.Workstations...)
	cluster.RequirePublished(cluster.Workstations...)
}

func TestStarvedGatewayReturnsOnlyTheTimeThatItHasLost(t *testing.T) {
	for name, test := range map[string]struct {
		lateness   time.Duration
		isCredited bool
	}{"within the starved time": {2 * time.Second, true}, "after it": {4 * time.Second, false}} {
		t.Run(name, func(t *testing.T) {
			cluster := startSubmitPhase(t, 2)
			cluster.SetSlowdown(4)
			cluster.RunFor(4 * time.Second)
			cluster.SetSlowdown(1)
			runUntilLastUploadTime(cluster)
			startSlowUpload(cluster, cluster.Workstations[2], -1) // It keeps the phase open.
			cluster.RunFor(test.lateness)
			late := cluster.Workstations[0]
			late.StartUpload(late.Home)
			cluster.WaitForResponses(late)
			if refusal := late.Response.Refusal; (refusal == nil) != test.isCredited {
				t.Errorf("refusal is %v after 3s of starvation, expected isCredited=%t", refusal, test.isCredited)
			}
		})
	}
}

func TestEarlierStarvationAddsNoWaitForDropouts(t *testing.T) {
	cluster := startSubmitPhase(t, 2)
	cluster.SetSlowdown(host.MaxSlowdown)
	cluster.Upload(cluster.Workstations[2:]...)
	cluster.RunFor(3 * time.Second)
	cluster.SetSlowdown(1)
	runUntilLastUploadTime(cluster)
	cluster.RunFor(time.Second)
	status := cluster.Validators[0].Node.GetStatus()
	if status.Round == 1 && status.Phase == protocol.PhaseSubmit {
		t.Error("the uploads are open 1s after their deadline, expected no wait without arrivals")
	}
}

// Each of these broadcasts costs n² messages, and their answers as many.
func TestStarvedLedgerRepeatsNothing(t *testing.T) {
	const kindInventory, kindPing = wire.KindLedgerPayloadBase + 1, wire.KindLedgerPayloadBase + 4
	cluster := startSubmitPhase(t, 1)
	cluster.SetSlowdown(host.MaxSlowdown)
	repeatedCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.Delay = 400 * time.Millisecond
		if kind := envelope.Message.Kind; kind == kindInventory || kind == kindPing {
			repeatedCount++
		}
	}
	cluster.Upload(cluster.Workstations...)
	if repeatedCount != 0 {
		t.Errorf("the ledger sent %d inventories and pings, expected none", repeatedCount)
	}
}

func TestCertificatesShareBlocksOnlyWhileTheMachineIsSaturated(t *testing.T) {
	const validatorCount = 10
	cluster := nodetest.NewCluster(t, validatorCount, 1)
	for _, member := range cluster.Workstations {
		member.Prepare(member.Home)
	}
	cluster.SetMachineSaturated(true)
	startHeight := cluster.Validators[0].Node.GetStatus().Height
	early, last := cluster.Workstations[:validatorCount-2], cluster.Workstations[validatorCount-1]
	for _, member := range early {
		member.StartCheckIn(member.Home)
		cluster.RunFor(150 * time.Millisecond)
	}
	cluster.RequireSuccess(early...)
	// Each commit takes two blocks.
	if blockCount := cluster.Validators[0].Node.GetStatus().Height - startHeight; blockCount > uint64(len(early)) {
		t.Errorf("%d certificates took %d blocks, expected at most one each", len(early), blockCount)
	}
	last.StartCheckIn(last.Home)
	cluster.RunFor(100 * time.Millisecond)
	cluster.SetMachineSaturated(false)
	cluster.RunFor(400 * time.Millisecond)
	if last.Response == nil {
		t.Error("a certificate still waits 400ms after the end of the saturation")
	}
}

// The other validators count the gateway's bound on the wall clock, so its own waits must end in time.
func TestOnlyStarvedGatewayDeliversWithinItsBound(t *testing.T) {
	t.Run("check-in", func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 4, 3)
		late := cluster.Workstations[1]
		late.Prepare(late.Home)
		late.Home.SetSlowdown(host.MaxSlowdown)
		cluster.CheckIn(cluster.Workstations[3:]...)
		cluster.RunFor(nodetest.PhaseTimeout + 2*time.Second)
		late.StartCheckIn(late.Home)
		cluster.RunFor(time.Second)
		cluster.RequireSuccess(late)
	})
	t.Run("upload beside a hung colleague", func(t *testing.T) {
		cluster := startSubmitPhase(t, 3)
		cluster.Upload(cluster.Workstations[3:]...)
		cluster.Validators[0].SetSlowdown(host.MaxSlowdown)
		runUntilLastUploadTime(cluster)
		startSlowUpload(cluster, cluster.Workstations[0], -1)
		startSlowUpload(cluster, cluster.Workstations[1], time.Second)
		cluster.RunFor(3 * time.Second)
		startSlowUpload(cluster, cluster.Workstations[2], time.Second)
		cluster.RequireSuccess(cluster.Workstations[1:3]...)
	})
}
