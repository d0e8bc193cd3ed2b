package gateway_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// startReservedBatch returns once gateway 0 repeats a rejected batch with the honest workstation alone.
func startReservedBatch(t *testing.T) (cluster *nodetest.Cluster, link *uplink, honest *nodetest.Workstation) {
	const phaseLength = time.Minute
	cluster, link = startSlowHospitalWithStandby(t, 3, phaseLength)
	cluster.RunFor(phaseLength - time.Second)
	for _, workstation := range cluster.Workstations[:2] {
		workstation.StartUpload(workstation.Home)
	}
	creditAtValidator1(cluster, cluster.Workstations[1:2])
	cluster.RunFor(2 * time.Second)
	return cluster, link, cluster.Workstations[0]
}

func TestReservationOfAFailedGatewayDoesNotBlockTheFailover(t *testing.T) {
	for name, fail := range map[string]func(*nodetest.Cluster, *uplink){
		"crash":        func(cluster *nodetest.Cluster, _ *uplink) { cluster.Validators[0].Stop() },
		"stalled link": func(_ *nodetest.Cluster, link *uplink) { link.isStalled = true },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, link, honest := startReservedBatch(t)
			fail(cluster, link)
			cluster.RunFor(time.Second)
			if name != "crash" {
				cluster.RunFor(10 * time.Second)
			}
			honest.IsRepeated = true
			honest.StartUpload(cluster.Validators[len(cluster.Validators)-1])
			cluster.RunFor(protocol.ReservationTimeout + 3*time.Second)
			if response := honest.Response; response == nil || response.Refusal != nil {
				t.Errorf("the standby's response is %v, expected a receipt", response)
			}
		})
	}
}

// reserveAll has the gateway of hospital 0 reserve every roster position each second.
func reserveAll(cluster *nodetest.Cluster, round uint64) {
	message := wire.NewMessage(wire.KindReservation,
		protocol.Reservation{Round: round, Workstations: protocol.Bitmap{0xff, 0xff}})
	for index := 1; index < len(cluster.Committee.Keys); index++ {
		cluster.Inject(0, index, message)
	}
	cluster.RunAfter(time.Second, func() { reserveAll(cluster, round) })
}

func TestLiarReservesNothingBeforeTheDeadline(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2, useLongPhase)
	cluster.CheckIn(cluster.Workstations...)
	own := cluster.Workstations[0]
	cluster.Mask(own)
	reserveAll(cluster, own.GetRound())
	own.StartUpload(cluster.Validators[1])
	cluster.RunFor(7 * time.Second)
	if response := own.Response; response == nil || response.Refusal != nil {
		t.Errorf("the response of validator 1 is %v, expected a receipt", response)
	}
}

func TestLiarsReservationCostsAnotherHospitalInTheSameBatchNoCredit(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	faulty, honest := cluster.Workstations[0], cluster.Workstations[4]
	// A hung workstation keeps the phase open.
	hung := cluster.Workstations[6]
	runUntilBeforeDeadline(cluster, 100*time.Millisecond)
	hung.SendUpdate(hung.Home, func(nodetest.Session, *protocol.Response) {})
	cluster.RunFor(time.Second)
	reserveAll(cluster, faulty.GetRound())
	for _, workstation := range []*nodetest.Workstation{faulty, honest} {
		workstation.IsRepeated = true
		workstation.StartUpload(cluster.Validators[1])
	}
	cluster.RequireSuccess(honest)
	if response := faulty.Response; response == nil || response.Refusal == nil {
		t.Errorf("the reserved workstation has response %v, expected a refusal", response)
	}
}
