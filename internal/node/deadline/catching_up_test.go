package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// Validator 3 is one round behind and gets no data until 3 s after the deadline. A workstation probes it meanwhile.
func TestCheckInWaitsForAValidatorThatCatchesUpOnlyForItsOwnWorkstations(t *testing.T) {
	const laggingIndex = 3
	for proberIndex, expected := range map[int]protocol.Phase{
		laggingIndex: protocol.PhaseCheckIn, 0: protocol.PhaseSubmit,
	} {
		cluster := nodetest.NewCluster(t, 4, 1)
		lagging := cluster.Validators[laggingIndex]
		lagging.Stop()
		cluster.RunRound(cluster.Workstations[:laggingIndex]...)
		cluster.Intercept = func(envelope *nodetest.Envelope) {
			kind := envelope.Message.Kind
			envelope.IsDropped = envelope.To == laggingIndex && (kind.IsLedger() || kind == wire.KindSnapshot)
		}
		lagging.Start()
		cluster.CheckIn(cluster.Workstations[:laggingIndex]...)
		for range nodetest.PhaseTimeout/time.Second + 3 {
			lagging.Call(cluster.Workstations[proberIndex].Key, protocol.Request{Operation: protocol.GetStatus})
			cluster.RunFor(time.Second)
		}
		if phase := cluster.Validators[0].Node.GetStatus().Phase; phase != expected {
			t.Fatalf("the phase is %v after probes of workstation %d, expected %v", phase, proberIndex, expected)
		}
		if expected == protocol.PhaseCheckIn {
			cluster.Intercept = nil
			cluster.WaitUntil("readiness", func() bool { return lagging.Node.GetStatus().IsReady })
			cluster.RunFor(2 * time.Second) // This is a workstation's longest backoff.
			cluster.CheckIn(cluster.Workstations[laggingIndex])
			cluster.Mask(cluster.Workstations...)
			cluster.Upload(cluster.Workstations...)
			cluster.RequirePublished(cluster.Workstations...)
		}
	}
}
