package deadline_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// sendDistinctPayloads gives each of targets 64 valid payloads of faulty that no other validator gets.
func sendDistinctPayloads(faulty *nodetest.Validator, targets []*nodetest.Validator) {
	for _, target := range targets {
		var payloads []protocol.Payload
		for index := range 64 {
			recovery := protocol.Recovery{Shares: make([]byte, 60_000)}
			copy(recovery.Shares, fmt.Sprintf("for-%d-%d", target.Index, index))
			payloads = append(payloads, faulty.SignPayload(1, protocol.PayloadRecovery, wire.Encode(recovery)))
		}
		faulty.InjectPayloads([]*nodetest.Validator{target}, payloads...)
	}
}

// f faulty validators try to stall the ledger from the close until the recovery timer has ended, so that the round
// with their garbage update fails. No honest message is delayed or lost.
func TestFalseHeightsCannotFailARound(t *testing.T) {
	const hospitalCount, honestCount = 16, 11
	cluster := nodetest.NewCluster(t, hospitalCount, 1)
	honest, faulty := cluster.Validators[:honestCount], cluster.Validators[honestCount:]
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations[:hospitalCount-1]...)
	cluster.Workstations[hospitalCount-1].MaskGarbage()
	cluster.Upload(cluster.Workstations[1:]...)
	for _, validator := range faulty {
		validator.Stop()
	}
	cluster.RunUntil(time.Minute, func() bool { return honest[0].Node.GetStatus().Phase == protocol.PhaseRecovery })
	for _, author := range faulty[1:] {
		sendDistinctPayloads(author, honest)
	}
	faulty[0].BroadcastPayload(1, protocol.PayloadFailureNotice, protocol.Notice{})

	heartbeat := wire.NewMessage(wire.KindPeerStatus, peers.Status{Epoch: 1, Height: 1 << 40, Round: 1})
	end := cluster.GetTime().Add(10*time.Minute + hospitalCount*31*time.Second)
	start := cluster.GetTime()
	for cluster.GetTime().Before(end) && honest[0].Node.GetStatus().Round == 1 {
		for _, sender := range faulty {
			for _, target := range honest {
				cluster.Inject(sender.Index, target.Index, heartbeat)
			}
		}
		cluster.RunFor(100 * time.Millisecond)
		cluster.Delivered = nil
	}
	t.Logf("the false heartbeats end %v after the close", cluster.GetTime().Sub(start))
	if result := cluster.WaitForResult(cluster.Workstations[1]); result.Outcome != auditlog.OutcomePublished {
		t.Fatalf("Outcome=%s, expected %s", result.Outcome, auditlog.OutcomePublished)
	}
}
