package gateway_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// In this file, all remote workstations reach only gateway 0.

func setSubmitTimeout(timeout time.Duration) func(*membership.Settings) {
	return func(settings *membership.Settings) { settings.SubmitTimeout = membership.Duration(timeout) }
}

func startLargePhase(
	t *testing.T, validatorCount, workstationCount int, adjustments ...func(*membership.Settings),
) (cluster *nodetest.Cluster, hospitals [][]*nodetest.Workstation) {
	cluster = nodetest.NewCluster(t, validatorCount, workstationCount, adjustments...)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	return cluster, slices.Collect(slices.Chunk(cluster.Workstations, workstationCount))
}

// interleave returns the first workstation of each hospital, then the second, and so on.
func interleave(hospitals [][]*nodetest.Workstation) (workstations []*nodetest.Workstation) {
	for index := range hospitals[0] {
		for _, hospital := range hospitals {
			workstations = append(workstations, hospital[index])
		}
	}
	return workstations
}

// spreadUploads starts the uploads of workstations at equal intervals, until just before the deadline.
func spreadUploads(cluster *nodetest.Cluster, workstations []*nodetest.Workstation) {
	remaining := cluster.Workstations[0].FetchRoster(cluster.Validators[0]).Remaining
	interval := (remaining - 10*nodetest.Latency) / time.Duration(len(workstations))
	for _, workstation := range workstations {
		cluster.RunFor(interval)
		workstation.StartUpload(cluster.Validators[0])
	}
}

func TestRemoteHospitalsShareOneBatch(t *testing.T) {
	cluster, hospitals := startLargePhase(t, 7, 2)
	cluster.Upload(hospitals[0]...)
	remotes := interleave(hospitals[1:])
	for _, remote := range remotes {
		remote.StartUpload(cluster.Validators[0])
	}
	cluster.RequireSuccess(remotes...)
	cluster.RequirePublished(cluster.Workstations...)
	requireBatchSizes(t, cluster, 2, len(remotes))
}

func TestRemoteUploadsUpToTheDeadlineAreCredited(t *testing.T) {
	for name, adjust := range map[string]func(*membership.Settings){
		"default":         func(*membership.Settings) {},
		"one slot":        func(settings *membership.Settings) { settings.RemoteBatchLimit = 1 },
		"small batches":   limitBatchSize(1),
		"two mask layers": nodetest.InvestigateEveryRound,
	} {
		t.Run(name, func(t *testing.T) {
			cluster, hospitals := startLargePhase(t, 7, 8, setSubmitTimeout(2*time.Minute), adjust)
			cluster.Upload(slices.Concat(hospitals[0], hospitals[5], hospitals[6])...)
			// The last workstation never uploads, so the gateway cannot know which one is the last.
			remotes := interleave(hospitals[1:5])[:31]
			spreadUploads(cluster, remotes)
			cluster.RequireSuccess(remotes...)
			cluster.RequirePublished(slices.Concat(hospitals[0], hospitals[5], hospitals[6], remotes)...)
		})
	}
}

func TestRemoteCheckInsUpToTheDeadlineAreAdmitted(t *testing.T) {
	const timeout = time.Minute
	cluster := nodetest.NewCluster(t, 7, 8, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(timeout)
	})
	remotes := interleave(slices.Collect(slices.Chunk(cluster.Workstations[8:], 8)))[:47]
	for _, remote := range remotes {
		remote.Prepare(remote.Home)
	}
	cluster.CheckIn(cluster.Workstations[:8]...)
	// The pause after each pair asks for a group, and there are more pairs than slots.
	for pair := range slices.Chunk(remotes, 2) {
		cluster.RunFor((timeout - time.Second) / 24)
		for _, remote := range pair {
			remote.StartCheckIn(cluster.Validators[0])
		}
	}
	lastSentAt := cluster.GetTime()
	cluster.RequireSuccess(remotes...)
	if delay := cluster.GetTime().Sub(lastSentAt); delay > 1500*time.Millisecond {
		t.Errorf("the last check-in took %v, expected its group at the deadline and at most 1.5s", delay)
	}
}

// Single updates take every slot that accrues. Those at the deadline have more of the weight than one batch may hold.
func TestRemoteBatchesSplitAtTheirBudgetAtTheDeadline(t *testing.T) {
	if testing.Short() {
		t.Skip("100 norm proofs take several seconds")
	}
	const earlyCount = 14
	cluster, hospitals := startLargePhase(t, 10, 10, setSubmitTimeout(2*time.Minute), nodetest.InvestigateEveryRound)
	cluster.Upload(hospitals[0]...)
	remotes := interleave(hospitals[1:])[:89]
	spreadUploads(cluster, remotes[:earlyCount])
	for _, remote := range remotes[earlyCount:] {
		remote.StartUpload(cluster.Validators[0])
	}
	cluster.RequireSuccess(remotes...)
	cluster.RequirePublished(slices.Concat(hospitals[0], remotes)...)
}

func TestValidatorRefusesABatchOutsideTheTwoChains(t *testing.T) {
	cluster, hospitals := startLargePhase(t, 4, 1)
	for name, test := range map[string]struct {
		hospital     identity.HospitalIndex
		workstations []*nodetest.Workstation
		isValid      bool
	}{
		"remote hospitals":        {identity.RemoteHospitals, slices.Concat(hospitals[1], hospitals[2]), true},
		"chain of one remote":     {1, hospitals[1], false},
		"own member among remote": {identity.RemoteHospitals, slices.Concat(hospitals[0], hospitals[1]), false},
	} {
		batch := cluster.MakeBatchOfHospital(0, test.hospital, test.workstations...)
		if isValid := len(cluster.Deliver(batch, 1)) == 1; isValid != test.isValid {
			t.Errorf("%s: isAcknowledged=%t, expected %t", name, isValid, test.isValid)
		}
	}
}

// startFaultyUpload calls isSigned before each countersignature, which is omitted if the result is false.
func startFaultyUpload(cluster *nodetest.Cluster, faulty *nodetest.Workstation, isSigned func() bool) {
	var answer func(nodetest.Session, *protocol.Response)
	answer = func(session nodetest.Session, response *protocol.Response) {
		if response.Commitment == nil || !isSigned() {
			return
		}
		request, err := faulty.Update.Countersign(response.Commitment)
		cluster.RequireNoError(err)
		session.HandleRequest(&request, func(next *protocol.Response) {
			cluster.RunAfter(0, func() { answer(session, next) })
		})
	}
	faulty.SendUpdate(cluster.Validators[0], answer)
}

// Workstation i of the liar is silent in its draft i. One after the other, they could outlast the phase.
func TestSilentWorkstationsOfALiarCostAnotherRemoteHospitalFewDrafts(t *testing.T) {
	t.Run("validator in service", func(t *testing.T) { checkSilentWorkstationsOfALiar(t, false) })
	t.Run("silent validator", func(t *testing.T) { checkSilentWorkstationsOfALiar(t, true) })
}

func checkSilentWorkstationsOfALiar(t *testing.T, isValidatorSilent bool) {
	cluster, hospitals := startLargePhase(t, 4, 30, setSubmitTimeout(time.Minute))
	if isValidatorSilent {
		cluster.Validators[3].Stop()
		cluster.RunFor(5250 * time.Millisecond) // It exceeds peers.ContactTimeout.
	}
	for index, faulty := range hospitals[3] {
		draftCount := 0
		startFaultyUpload(cluster, faulty, func() bool {
			draftCount++
			return draftCount <= index
		})
	}
	start := cluster.GetTime()
	for _, honest := range hospitals[1] {
		honest.StartUpload(cluster.Validators[0])
	}
	cluster.RequireSuccess(hospitals[1]...)
	if elapsed := cluster.GetTime().Sub(start); elapsed > 15*time.Second {
		t.Errorf("the receipts took %v, expected at most 15s", elapsed)
	}
}

// Each workstation of the liar is credited elsewhere while its batch at gateway 0 awaits the acknowledgements.
func TestRejectedBatchesOfALiarLeaveOtherRemoteHospitalsTheirSlots(t *testing.T) {
	const workstationCount = 62
	cluster, hospitals := startLargePhase(t, 4, workstationCount, useLongPhase, func(settings *membership.Settings) {
		settings.OwnBatchLimit = 64
		settings.MaxBatchSize = 1
	})
	delayAcknowledgements(cluster, time.Second)
	for _, faulty := range hospitals[3] {
		startFaultyUpload(cluster, faulty, func() bool { return true })
		cluster.RunFor(500 * time.Millisecond)
		cluster.Upload(faulty)
		cluster.RunFor(time.Second)
	}
	honest := hospitals[1][0]
	honest.StartUpload(cluster.Validators[0])
	cluster.RequireSuccess(honest)
}
