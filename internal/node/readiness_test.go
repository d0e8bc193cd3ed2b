package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestReorderedGreetingsDoNotMakeAValidatorUnready(t *testing.T) {
	t.Parallel()
	const greetingDelay = 200 * time.Millisecond
	cluster := nodetest.NewCluster(t, 4, 2)
	observer := cluster.Validators[3]
	delayedCount := 0
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.To == observer.Index && envelope.Message.Kind == wire.KindPeerStatus &&
			!nodetest.Decode[peers.Status](envelope.Message.Header).Echo.IsHeard {
			envelope.Delay = greetingDelay
			delayedCount++
		}
	}
	for _, restarted := range cluster.Validators[:2] {
		restarted.Stop()
		restarted.Start()
		restarted.Node.HandlePeerConnected(observer.Key.GetPublicKey())
		observer.Node.HandlePeerConnected(restarted.Key.GetPublicKey())
	}
	cluster.RunFor(2 * greetingDelay)
	if isReady := observer.Node.IsReady(); !isReady || delayedCount < 2 {
		t.Errorf("IsReady = %t after %d delayed greetings, expected true after at least 2", isReady, delayedCount)
	}
}

func TestCheckInWaitsForTheWorkstationOfAGatewayWithoutEchoes(t *testing.T) {
	t.Parallel()
	t.Run("validator", func(t *testing.T) { requireCheckInAfterFailedProbe(t, 3) })
	t.Run("light gateway", func(t *testing.T) { requireCheckInAfterFailedProbe(t, 4) })
}

// requireCheckInAfterFailedProbe probes the gateway before the check-in deadline, and checks in 2 s after it.
func requireCheckInAfterFailedProbe(t *testing.T, gatewayIndex int) {
	t.Helper()
	cluster := nodetest.NewClusterWithMembers(t, 4, 1, 2, nodetest.ParameterCount)
	cluster.Validators[4].Start()
	cluster.RunFor(peers.ContactTimeout)
	gateway, waiting := cluster.Validators[gatewayIndex], cluster.Workstations[2*gatewayIndex]
	waiting.Prepare(gateway)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.To == gateway.Index && envelope.Message.Kind == wire.KindPeerStatus {
			status := nodetest.Decode[peers.Status](envelope.Message.Header)
			status.Echo.IsHeard = false
			envelope.Message = wire.NewMessage(wire.KindPeerStatus, status)
		}
	}
	cluster.CheckIn(cluster.Workstations[:6]...)
	cluster.RunFor(nodetest.PhaseTimeout - time.Second)
	if gateway.Call(waiting.Key, protocol.Request{Operation: protocol.GetStatus}).Status.IsReady {
		t.Fatal("IsReady = true without echoes, expected false")
	}
	cluster.Intercept = nil
	cluster.RunFor(peers.IdleInterval + time.Second)
	waiting.StartCheckIn(gateway)
	cluster.RequireSuccess(waiting)
}
