package gateway_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestStalledUploadsOfGuestHospitalsDoNotAddUp(t *testing.T) {
	// 32 updates of 4 MiB fill the memory for other guests.
	const workstationCount, parameterCount = 32, 1 << 20
	cluster := nodetest.NewClusterOfSize(t, 4, workstationCount, parameterCount, useLongPhase,
		func(settings *membership.Settings) { settings.MinSurvivorFraction = 0.01 })
	guests := cluster.Workstations[:workstationCount]
	own, otherGuest := cluster.Workstations[workstationCount], cluster.Workstations[2*workstationCount]
	cluster.CheckIn(append(slices.Clone(guests), own, otherGuest, cluster.Workstations[3*workstationCount])...)
	cluster.Mask(own)
	request := protocol.Request{Operation: protocol.BeginUpload, Round: 1}
	for _, guest := range guests {
		own.Home.Node.OpenSession(guest.Key.GetPublicKey()).HandleRequest(&request, func(*protocol.Response) {})
	}
	cluster.RunFor(10 * time.Second) // All have started and stalled, so none counts as using the link.
	if refusal := own.Home.Call(otherGuest.Key, request).Refusal; refusal == nil {
		t.Error("a second guest hospital is admitted, expected a refusal")
	}
	if refusal := own.Home.Call(own.Key, request).Refusal; refusal != nil {
		t.Errorf("the gateway's own workstation is refused: %v", refusal)
	}
}
