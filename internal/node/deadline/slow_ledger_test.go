package deadline_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/consensus"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// newLedgerStall returns an interceptor that drops all proposals until the phase and its grace period are long over.
func newLedgerStall(cluster *nodetest.Cluster) func(*nodetest.Envelope) {
	gracePeriod := time.Duration(cluster.Genesis.Membership.Settings.GracePeriod)
	end := cluster.GetTime().Add(nodetest.PhaseTimeout + gracePeriod + 5*time.Second)
	return func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == consensus.KindProposal && cluster.GetTime().Before(end)
	}
}

func TestChainOfBatchesIsCreditedWithoutACommitInTheGracePeriod(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	first := cluster.Workstations[0]
	last := cluster.Workstations[1]
	deadline := cluster.GetTime().Add(first.FetchRoster(first.Home).Remaining)
	cluster.Upload(cluster.Workstations[2:]...)
	cluster.Intercept = newLedgerStall(cluster)
	first.StartUpload(first.Home)
	cluster.RunFor(deadline.Sub(cluster.GetTime()) - 100*time.Millisecond)
	last.StartUpload(last.Home)
	cluster.RequireSuccess(first, last)
}

// The faulty validator accepts one check-in of the group, and an honest one answers after the first certificate.
func TestSecondCertificateOfAGroupDoesNotWaitForACommit(t *testing.T) {
	const faultyIndex, slowIndex = 3, 2
	cluster := nodetest.NewCluster(t, 4, 3)
	group := cluster.Workstations[:3]
	for _, workstation := range group {
		workstation.Prepare(workstation.Home)
	}
	cluster.CheckIn(cluster.Workstations[3:]...)
	stallLedger := newLedgerStall(cluster)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		stallLedger(envelope)
		if envelope.Message.Kind != wire.KindAcknowledgement || envelope.To != 0 {
			return
		}
		switch reply := nodetest.Decode[protocol.DeliveryReply](envelope.Message.Header); envelope.From {
		case faultyIndex:
			faulty := cluster.Validators[faultyIndex]
			reply.Acknowledgement = new(faulty.Acknowledge(1, reply.Subject, protocol.Bitmap{1}))
			envelope.Message = wire.NewMessage(wire.KindAcknowledgement, reply)
		case slowIndex:
			envelope.Delay = 300 * time.Millisecond
		}
	}
	for _, workstation := range group {
		workstation.StartCheckIn(workstation.Home)
	}
	cluster.RequireSuccess(group...)
}
