package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// startHungUploads has all but the last workstation of hospital 3 hang at validator 0, and returns that last one.
func startHungUploads(t *testing.T, hang func(*nodetest.Workstation)) (*nodetest.Cluster, *nodetest.Workstation) {
	const workstationCount = 12
	cluster := nodetest.NewCluster(t, 4, workstationCount, func(settings *membership.Settings) {
		settings.MinSurvivorFraction = 0.01
	})
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations[:3*workstationCount]...)
	remote := cluster.Workstations[3*workstationCount:]
	for index, workstation := range remote[:workstationCount-1] {
		cluster.RunAfter(time.Duration(index)*600*time.Millisecond, func() { hang(workstation) })
	}
	return cluster, remote[workstationCount-1]
}

func TestHungRemoteUploadsOfAHospitalInServiceDoNotHoldTheClose(t *testing.T) {
	var cluster *nodetest.Cluster
	cluster, _ = startHungUploads(t, func(hung *nodetest.Workstation) { beginUpload(hung, cluster.Validators[0]) })
	node := cluster.Validators[1].Node
	cluster.WaitUntil("round 2", func() bool { return node.GetStatus().Round == 2 })
	record := node.GetStatus().Rounds[0]
	if hold := record.ClosedAt.Sub(record.SubmitDueAt); hold > time.Second {
		t.Errorf("the phase ends %v after its deadline, expected at most 1s", hold)
	}
}

func TestHungRemoteUploadsCostAColleagueWithoutAValidatorNoCredit(t *testing.T) {
	var cluster *nodetest.Cluster
	cluster, colleague := startHungUploads(t, func(hung *nodetest.Workstation) {
		hung.SendUpdate(cluster.Validators[0], func(nodetest.Session, *protocol.Response) {})
	})
	colleague.Home.Stop()
	runUntilBeforeDeadline(cluster, 100*time.Millisecond)
	colleague.StartUpload(cluster.Validators[0])
	cluster.RequireSuccess(colleague)
}

// The workstations cannot reach their validator, which is in service, and their link stalls long before the deadline.
func TestEarlyStallOfRemoteUploadsExcludesNoHospital(t *testing.T) {
	cluster, hospitals := startLargePhase(t, 4, 4, setSubmitTimeout(time.Minute))
	for _, stalled := range hospitals[3] {
		beginUpload(stalled, cluster.Validators[0])
	}
	cluster.RunFor(20 * time.Second)
	for _, recovered := range hospitals[3] {
		recovered.StartUpload(cluster.Validators[0])
	}
	cluster.RequireSuccess(hospitals[3]...)
}
