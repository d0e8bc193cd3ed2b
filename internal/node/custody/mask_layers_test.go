package custody_test

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round/investigation"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

func TestOnlyMaskKeyIsNotReleasedWhateverTheLedgerStates(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 1)
	cluster.CheckIn(cluster.Workstations...)
	member := cluster.Workstations[0]
	subject := &investigation.Subject{
		Roster:  protocol.Roster{Domain: member.Opening.Domain, MaskLayerCount: 2},
		Members: []investigation.Member{{CheckIn: member.CheckIn.CheckIn.ComputeDigest(member.Opening.Domain)}},
	}
	if slices.Max(custody.ReleaseLayer(member.Home.Disk, subject).Shares) != 0 {
		t.Error("a share of a workstation with one mask layer is released")
	}
}

// The gateway alters its deliveries of the first or the second batch of its chain.
func TestBatchWithoutValidEvidenceIsNotAcknowledged(t *testing.T) {
	for name, alter := range map[string]func(*protocol.ShardDelivery){
		"unaltered":     func(*protocol.ShardDelivery) {},
		"no evidence":   func(delivery *protocol.ShardDelivery) { delivery.Evidence = nil },
		"no statements": func(delivery *protocol.ShardDelivery) { delivery.Manifest.Layers = nil },
		"invalid proof": func(delivery *protocol.ShardDelivery) { delivery.Evidence.Members[0].Proof[40] ^= 1 },
		"other row sketches": func(delivery *protocol.ShardDelivery) {
			delivery.Evidence.RowSketches[0] ^= 1
			delivery.Manifest.Layers = delivery.Evidence.Summarize()
		},
	} {
		for parentCount := range 2 {
			cluster := nodetest.NewCluster(t, 4, 2, nodetest.InvestigateEveryRound)
			cluster.CheckIn(cluster.Workstations...)
			cluster.Mask(cluster.Workstations[:2]...)
			cluster.Upload(cluster.Workstations[:parentCount]...)
			cluster.Intercept = func(envelope *nodetest.Envelope) {
				if message := &envelope.Message; message.Kind == wire.KindShardDelivery {
					delivery := nodetest.Decode[protocol.ShardDelivery](message.Header)
					if !delivery.IsDraft() {
						alter(delivery)
					}
					message.Header = wire.Encode(delivery)
				}
			}
			member := cluster.Workstations[1]
			member.StartUpload(member.Home)
			cluster.RunFor(nodetest.PhaseTimeout + time.Second)
			isCredited := member.Response != nil && member.Response.Proof != nil
			if isCredited != (name == "unaltered") {
				t.Errorf("%s, parentCount=%d: isCredited=%t", name, parentCount, isCredited)
			}
		}
	}
}
