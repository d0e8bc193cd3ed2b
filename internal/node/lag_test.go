package node_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestValidatorIsNotReadyWhileItStaysInAnEndedPhase(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2)
	lagging := cluster.Validators[3]
	cluster.CheckIn(cluster.Workstations[:6]...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.To == lagging.Index && envelope.Message.Kind != wire.KindPeerStatus
	}
	cluster.Mask(cluster.Workstations[:6]...)
	cluster.RunFor(peers.ContactTimeout - time.Second)
	if !lagging.Node.GetStatus().IsReady {
		t.Fatal("IsReady = false before the contact timeout")
	}
	cluster.RunFor(peers.IdleInterval + 2*time.Second)
	response := lagging.Call(cluster.Workstations[6].Key, protocol.Request{Operation: protocol.GetOpening})
	if response.Refusal == nil || response.Refusal.Code != protocol.RefusalUnavailable {
		t.Fatalf("the refusal is %v, expected unavailable", response.Refusal)
	}
	cluster.Intercept = nil
	cluster.WaitUntil("readiness", func() bool { return lagging.Node.GetStatus().IsReady })
}

func TestFaultyValidatorCannotMakeAnotherUnready(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 4, 2)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == 0 && envelope.Message.Kind == wire.KindPeerStatus {
			envelope.Message = wire.NewMessage(wire.KindPeerStatus, peers.Status{Round: 9, Height: 99})
		}
	}
	cluster.RunFor(3 * peers.ContactTimeout)
	if !cluster.Validators[3].Node.GetStatus().IsReady {
		t.Error("IsReady = false after the claims of one validator")
	}
}
